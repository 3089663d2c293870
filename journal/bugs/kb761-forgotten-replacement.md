# KB761: `index replace` reported success for an aborted job

Once the set had forgotten a job, the command line took an index for that job's if its `accesses.since` was later than the job's start. A restart
resets that date, so the old index passed for its replacement. `$indexStats` now gives each index's `jobId`, and the command line compares that.

Test: `test_a_forgotten_replacement_is_not_judged_by_the_index_that_it_was_to_replace`.
