# KB1524: a history file that the log had compressed in part stayed large

A model-run review of the tests found that `test_history.py` had been given smaller writes, after it failed with batches of 100.

**Cause.** After a slow sync the log compresses some writes. A segment counted as done once it was under two thirds of its plain size, though it could shrink tenfold more.

**Fix.** The sample is now compressed too, and the segment stays only if that would not halve it.

**Test.** `HistoryTest.WhatTheLogCompressedOnlyInPartIsWrittenAgain`. The end-to-end test has its batches of 100 again, beside those of 2.
