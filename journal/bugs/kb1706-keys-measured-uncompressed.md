# KB1706: index keys were measured uncompressed

**Found by** a model-run test of the fix for [KB1614](kb1614-runs-outgrow-a-turn.md), which caused it. It was never released.

**How it showed.** A collection of 39 MiB had an index on long links that end alike. With 215 MiB free the member asked for 160 MiB more, though its runs take 30 MiB.

**Cause.** The measure counted what sorted neighbours do not share at their start. Runs and tables are compressed.

**Fix.** Such a rest of 32 bytes or more counts as LZ4 compresses it, in blocks of 4 KiB at the runs' speed, with 8 bytes more for each key.

**Limit.** KB1614 rejected this, since keys that are alike only among nearby documents compress worse in a large run. But then they compressed
as badly in the old index, whose room the release gives back. The measure is then too low by at most the new document keys, which the sample counts. That argument was wrong: see [KB1741](kb1741-compressed-keys-hid-growth.md).

**Test.** `InPlaceTest.TheMeasureCountsKeysAsCompressed`.
