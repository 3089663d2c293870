# KB395: jobs were admitted to the last byte

**Found by** an independent, model-run check of the fix for [KB390](kb390-jobs-shared-the-same-room.md).

**How it showed.** On disks of 2.7 times the data, 16 migrations and eight builds were started together. Up to three on a member paused for good in their merges, a few MiB short.

**Cause.** Probably, jobs use a little more than their estimates. The store's reserve also moved by 56 MiB as they ran.

**Fix.** A job begins beside others only with slack: a quarter of their estimates, and 128 MiB.

**Test.** `AJobBeginsOnlyInRoomThatOtherJobsWillNotNeed` in `tests/unit/job/runner_test.cc`. The finder's case failed twice before, and passed twice with the fix.

**Cost.** Fewer jobs run at once on a tight disk.

**A lone job** needs no slack, or some that fit would never begin. It could begin and then wait for space, when its estimate went by the median of 16 documents and missed the long keys of
one in ten. The estimate now takes the median of 16 places, with up to 30 documents at each, so one odd place still cannot keep a build from beginning.
`test_a_lone_job_that_has_begun_does_not_wait_for_space` failed without this. Keys that are rarer than that are still missed. The build then waits, and keeps its work.
