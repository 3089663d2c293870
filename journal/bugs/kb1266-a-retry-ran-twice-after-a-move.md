# KB1266: a retried write ran twice after the move of a database

An independent, model-run check of 0.6.0 found it. One payment of 100, sent to the new set again with its session and number, gave 200.

**Cause.** Only a move of one firm carried the results of retryable writes.

**Fix.** Every move between Underway sets carries them. Its pause reads the source's results once more.

**Test.** `test_a_retry_runs_once_after_any_move` in `tests/e2e/mirrors/test_write_results.py`.
