# KB317: a long statement timed out after two brief waits

**Found by** a lead of an independent, model-run check of the core, in whose load seven long `updateMany`s failed with 262 beside index changes. It was
reproduced only in a unit test.

**Cause.** The 10 s that a write may wait ran from its first wait, and so included the work that it did between waits.

**Fix.** A wait for a log entry that follows over a second of work has its own 10 s. That holds eight times, so a statement that keeps starting over still ends.

**Test.** `tests/unit/write/resumable_test.cc`.

**Cost.** Such a statement can take longer to fail.
