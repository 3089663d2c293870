# KB1427: `jobs abort` reported success for a statement that ran to its end

**Found by** an independent, model-run check.

**How it showed.** An abort came between a job's last entry and that entry's commit. It exited with 0, and every document was changed.

**Cause.** Those who waited for an abort got success however the job ended.

**Fix.** They get "has ended" unless the job stopped early.

**Test.** `LateAbortTest` in `tests/unit/write/statement_job_test.cc`, which holds up apply to keep that moment open.
