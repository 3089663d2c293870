# KB1206: at 10 MiB/s a migration barely advanced

**Found by** the project's own [run on capped disks](../runs/users-day.md), which was never taken to its end.

**How it showed.** In [a new run](../runs/jobs-on-capped-disks.md), one member of three gained 0.3 points of `percent` in 90 s, while its side buffer grew.

**Cause.** That member was next to lead, so it read every updated document to warm its cache. The warmer's eight threads share the budget of background reads, and took three times as much of it as the job.
Whether that also caused the first run's crawl is unknown.

**Fix.** While a job is unfinished and background reads are limited to under 32 MiB/s, the warmer rests.

**Test.** `TheNextLeaderLeavesASlowDiskToAJob`.

**Cost.** If the leader dies during such a job, its successor starts with a colder cache.

**Not covered.** On a disk that traffic and its compactions fill, a job advances very slowly. No such run has been taken to its end.
