# KB1292: a new leader refused true retries for ten minutes

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** After a step-down, one connection of asynchronous PyMongo fell silent. Its write's retry got error 117, though the program awaited every write.

**Cause.** A member took the numbers that other leaders had seen for skipped.

**Fix.** A leader refuses such a repeat only if [the log confirms a skip](../design/logged-skips.md). The retry still waits 1 s for its first connection to close.

**Test.** `test_a_new_leader_doubts_only_a_session_that_has_skipped_a_number`.
