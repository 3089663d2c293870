# KB1911: a limit held only for large statements

**Found by** a model-run review of a fleet's daily work.

**How it showed.** `update --docs-per-second 5000` changed 100,000 documents in 0.6 s.

**Cause.** The limit belonged to the job, and a statement became a job only past a million documents or 192 MiB.

**Fix.** One function says how many documents a limit allows at once. It sizes a job's batches, and a statement that would change more is a job. A transaction refuses a limit, which it used to ignore.

**Test.** `test_a_limit_holds_for_a_statement_that_could_be_atomic` in `test_backfills.py`.
