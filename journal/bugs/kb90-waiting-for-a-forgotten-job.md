# KB90: commands waited for ever for a job that the set had forgotten

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** `jobs watch`, `index create` and `migrate` hung once 100 other jobs had ended.

**Cause.** They waited until every member listed the job as done, and the catalog keeps only 100 ended jobs.

**Fix.** A member that has applied the job's start and does not list it has finished. If the command missed the outcome, it looks for the
format, or for an index of that name whose statistics began no earlier than the job. A restart of the leader also begins those anew, so an
aborted replacement that is missed in that way can still pass.

**Test.** `test_watch_judges_a_job_that_the_set_has_forgotten_by_its_result`.

**Cost.** None.
