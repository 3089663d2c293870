# KB395: jobs were admitted to the last byte

**Found by** an independent, model-run check of the fix for [KB390](kb390-jobs-shared-the-same-room.md).

**How it showed.** On disks of 2.7 times the data, 16 migrations and eight builds were started together. Up to three on a member paused for good in their merges, a few MiB short.

**Cause.** Probably, jobs use a little more than their estimates. The store's reserve also moved by 56 MiB as they ran.

**Fix.** A job begins beside others only with slack: a quarter of their estimates, and 128 MiB.

**Test.** `AJobBeginsOnlyInRoomThatOtherJobsWillNotNeed` in `tests/unit/job/runner_test.cc`. The finder's case failed twice before, and passed twice with the fix.

**Cost.** Fewer jobs run at once on a tight disk.

**Left as it was.** A lone job needs no slack, or some that fit would never begin. So it can begin and then wait for space, as the finder saw once on a disk of 2.5 times the data.
`tests/known/test_job_space.py` shows it with a build whose estimate misses the long keys of one document in ten. With a larger disk that build ends.
