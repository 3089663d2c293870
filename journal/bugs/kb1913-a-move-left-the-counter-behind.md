# KB1913: a move left a counter behind

**Found by** a model-run review of a fleet's daily work.

**How it showed.** The manual's own transaction keeps a counter whose `_id` is the firm. `--where '{"firm": 7}'` passed over it, and invoice numbers became 1, 1, 2, 3.

**Fix.** A scope has [a key for each collection](../design/departed-firms.md). A collection with documents, of which none has a key of the firm's type, is an obstacle until it
is given a key or left by consent. That is checked at the start, when `finish` begins, and again just before the pause.

**What remains.** A collection in which only some documents have the key passes, since shared rows beside the firms' own are common. The commands name each collection that gives nothing.

**Test.** `test_a_collection_without_the_field_needs_a_key_or_stays_by_consent` in `test_departed_firms.py`.
