# KB562: a `w: 3` write waited for ever in a set that had shrunk to two

**Found by** an independent, model-run check of the core.

**How it showed.** A write waited for a dead member, and went on waiting after `member remove`. After a change of leader, the driver's retry got the
plain error that the set is too small, which says that nothing was written.

**Cause.** `w` was compared with the set only at admission, which comes before the record of a retry is read.

**Fix.** The wait compares them again, and ends with a `writeConcernError`. The refusal of a retryable write has the label `NoWritesPerformed`, so that a
driver reports its earlier attempt's error.

**Test.** `tests/e2e/test_numeric_w.py`.

**Cost.** None.
