# KB1263: a finish left both sets refusing writes

**Found by** an independent, model-run check of release 0.6.0.

Data returned to its blocked MongoDB set by another route than the way back. Only a way back lifted MongoDB's block, and `check` skipped it.

**Fix.** Any mirror of the same data now takes the departure's block over. Another block of a MongoDB target is an obstacle, in `check` and before the seal,
until the operator gives `--accept opening-others`.

**Test.** `test_a_mongodb_target_takes_writes_after_any_mirror` in `mirrors/test_one_writer.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
