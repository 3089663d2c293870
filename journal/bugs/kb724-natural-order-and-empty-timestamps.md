# KB724: two silent differences from MongoDB

**Found by** an independent, model-run check.

**How it showed.** `sort({$natural: -1})` gave the highest `_id` and not the last insert, and `Timestamp(0, 0)` was stored as sent.

**Fix.** `$natural: -1` is refused, as a sort and as a hint. An insert or a replacement fills in empty timestamps at its top level, unless it has `bypassEmptyTsReplacement`. `buildInfo` now says 7.0.13, since `mongorestore` sends that option to no earlier 7.0.

**Test.** `test_the_reverse_of_the_natural_order_is_refused` and `test_empty_timestamps.py`.
