# KB1367: `update` and `delete` printed a refusal, and ran with no limit

**Found by** an independent, model-run check.

**How it showed.** In a mixed set, or for a user with `readWriteDocuments`, the command exited with 1 while its job ran at full speed.

**Cause.** The command started the job and limited it afterwards. Control also took a higher right than the start.

**Fix.** The limit goes with the statement, as `docsPerSecond`, so a set that cannot keep it runs nothing. Control takes the right to edit documents. If the command joins
a job and cannot limit it, the error names the job.

**Test.** `test_a_user_who_may_start_a_statement_job_may_control_it`, and `test_a_job_stays_with_its_collection_through_a_rename` for the limit from the start.

**Cost.** `--docs-per-second` is refused by a leader of 0.6.0.
