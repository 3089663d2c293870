# KB1252: a discard deleted a copy that had become the live data

**Found by** an independent, model-run check of release 0.6.0.

The source was lost, and the operator opened the target by hand. The next mirror advised `abort --discard`, which set the block again and dropped the live
database.

**Fix.** A discard now needs the target's block to have stood throughout, and otherwise only forgets the mirror. It needs `--accept-data-loss` if the source is
absent, is another set or has lost changes, or if a MongoDB target had no block. The new `--forget` keeps the copy.

**Test.** `test_a_copy_that_became_the_live_data_is_never_deleted` in `mirrors/test_giving_up.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
