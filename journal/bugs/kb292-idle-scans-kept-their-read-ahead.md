# KB292: ten open cursors made a legal `updateMany` fail

**Found by** an independent, model-run check of the fix for KB203.

**How it showed.** Beside ten exports under way, an update of 900,000 documents failed with 146. While it waited for memory, 20 of another client's 34 sorts were refused.

**Cause.** A scan that waited for its client kept all that it had read ahead, about 25 MiB. Since KB203 that comes out of the budget that the statement needs.

**Fix.** A scan that is parked with over 1 MiB in pieces that it has not begun drops them, and from then on reads no further ahead than its client.

**Test.** `test_exports_under_way_keep_little_of_what_their_scans_read_ahead`.

**Cost.** Such a scan reads those pieces twice, and the rest on one thread. Cursors that really hold over 250 MiB, as large sorts do, still fail the very largest statements.
