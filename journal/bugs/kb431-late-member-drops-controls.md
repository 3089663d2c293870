# KB431: a late member dropped a job's pause and limit

**Found by** an independent, model-run check of the core.

**How it showed.** A build committed, and was paused for a late member. After 100 other jobs had ended, that member resumed it with no limit.

**Cause.** The catalog kept the last 100 finished jobs, and the controls went with the record.

**Fix.** It also keeps up to 100 older committed jobs that are paused, and 100 that are limited. The commit marker asks for that in an optional field,
so existing entries replay as they did.

**Test.** `ACommittedJobsPauseOrLimitOutlivesLaterJobs`.

**Cost.** Up to 200 more records, which `jobs list --all` shows. A member of release 0.5.0 still forgets them. A job that is forgotten without
controls cannot be given any.
