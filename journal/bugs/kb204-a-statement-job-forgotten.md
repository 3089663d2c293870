# KB204: an hour after a large statement had run, the list said that it had changed nothing

**Found by.** An independent, model-run reading of the promises against the code.

**How it showed.** The manual tells a client whose leader died to look at `jobs list --all` before it repeats an `$inc`. An ended job left
that list after an hour. It was shown by expiring the sessions in a unit test, not by waiting.

**Cause.** Its record is stored among the sessions' records, and expired with them.

**Fix.** It no longer expires. The start of a job drops the ended ones past the last 1,000, and marks the oldest that stays, so the list
never omits one in silence. Every release already honours a record that never expires.

**Test.** `tests/unit/write/statement_job_test.cc`: `AnEndedOneOutlivesSessionsAndIsNeverForgottenInSilence`.

**Cost.** Up to 1,000 records of a few hundred bytes, which `listJobs` reads. A job that ended under an earlier release still expires.
