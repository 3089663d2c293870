# KB1303: a statement job on full disks could not be stopped

**Found by** an independent, model-run check.

**How it showed.** `jobs abort`, `killOp` and `maxTimeMS` had no effect.

**Cause.** The wait for space came before the only look for a stop.

**Fix.** A step looks for a stop or a drop first. Any wait of over 2 s shows as the job's note on the leader, and is not logged.

**Test.** `test_a_statement_job_that_waits_for_space_can_be_ended` in `tests/e2e/disks/test_large_writes_on_small_disks.py`.
