# KB1193: data that had left MongoDB could leave it again

**Found by** a model-run review of the known limits of release 0.6.0.

A second mirror carried the stale copy to another set, after only a note, and the data had two writers.

**Fix.** The first mirror's hold is now an obstacle, which no consent removes. A block with no hold, such as one of release 0.6.0, needs `--accept
unknown-block`. The original case expected `run` to start, which is now refused, so it was rerun with the second mirror begun before the first finish.

**Test.** `test_data_cannot_leave_mongodb_twice` in `mirrors/test_one_writer.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
