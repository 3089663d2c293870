# KB1643: a salvaged set never resumed a statement job again

**Found by** a model-run tester of the operator's tools.

**How it showed.** A salvage with `--accept-data-loss` lost one job's statement, and kept its progress. That job could not be aborted, and any later job stayed half done after a change of leader.

**Cause.** A new leader resumes all jobs in one step, which failed at the missing record.

**Fix.** Such a job is resumed and stopped at once, so it ends with an error and its count. A record that only cannot be read still fails the step, since a repair may bring it back.

**Test.** `test_a_job_whose_statement_is_lost_ends_and_holds_up_no_other`.
