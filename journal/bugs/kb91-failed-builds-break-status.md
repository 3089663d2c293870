# KB91: failed unique builds made `status` fail

**Found by** independent, model-run checks of jobs and of limits.

**How it showed.** After 65 failed builds with long duplicates, the reply to `listJobs` passed 16 MiB. One duplicate that was not UTF-8 made
it unreadable.

**Cause.** Each aborted job was listed with all its duplicates and its raw message.

**Fix.** The newest aborted jobs keep their duplicates, up to 1 MiB in all. Messages are cut and cleaned as any error's are, and a detail
that is not text is left out.

**Test.** `test_many_failed_builds_leave_the_list_of_jobs_small` and `test_a_duplicate_that_is_not_text_leaves_the_list_of_jobs_readable`.

**Cost.** Older aborted jobs are listed without their duplicates.
