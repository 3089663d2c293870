# KB390: migrations that began together never ended

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A member was down during `migrate --all` of 16 collections, on a disk of three times the data. When it returned it began all 16. They paused
for space at 35 to 62%, for good. With `--no-wait`, every member did that.

**Cause.** Each job was admitted against the same free space. Together they used it up, and a paused job frees nothing.

**Fix.** A build or migration begins only if it fits beside what the others still need. That is the estimate of each job that begins in the same plan, and of each that has
begun, less what its checkpoint holds. A job that an operator has paused claims nothing.

**Test.** `AJobBeginsOnlyInRoomThatOtherJobsWillNotNeed` in `tests/unit/job/runner_test.cc`. Each of the finder's two cases ran once with the fix, and ended within 4 s.

**Cost.** On a disk without room for both, a job waits for an earlier one, even if that has a low rate limit. Its `note` says so.

**Jobs that have begun** could still all pause, if an estimate was too low, data grew, or a paused job was resumed. Each plan now orders them, builds first and then by what
they still need, and a job goes on only if it fits beside those before it. A build's need is projected from its runs so far. No job loses its work.
`JobsThatHaveOutgrownTheirRoomEndOneAfterAnother` shows it. A job for which even the whole free disk is too small waits for space, as the manual says.
