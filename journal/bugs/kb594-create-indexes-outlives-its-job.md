# KB594: `createIndexes` failed though its indexes had committed

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A request waited for two jobs, or for a late leader's copy, while 100 other jobs ended. It got "the job ended, and its outcome is no longer kept".

**Cause.** The catalog keeps 100 ended jobs, and a wait looked only at the job's record.

**Fix.** Without a record, the wait looks for committed indexes that name the job. If there is none, it fails as before.

**Test.** `test_a_caller_learns_the_outcome_of_a_job_that_the_set_has_forgotten`.

**Cost.** None.
