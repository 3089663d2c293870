# KB1206: at 10 MiB/s a migration barely advanced

**Found by** the project's own [run on capped disks](../runs/users-day.md), which was never taken to its end.

**How it showed.** In [a new run](../runs/jobs-on-capped-disks.md), one member of three gained 0.3 points of `percent` in 90 s, while its side buffer grew.

**Cause.** That member was next to lead, so it read every updated document to warm its cache. The warmer's eight threads share the budget of background reads, and took three times as much of it as the job.
Whether that also caused the first run's crawl is unknown.

**Fix.** While a job is unfinished and background reads are limited to under 32 MiB/s, the warmer rests.

**Test.** `TheNextLeaderLeavesASlowDiskToAJob`.

**Cost.** If the leader dies during such a job, its successor starts with a colder cache.

## What remained

On a disk that traffic and its compactions fill, a job advances very slowly. These are all the runs of a migration at 10 MiB/s since that fix, and the two before it that were saturated.

| Invoices | Writes a second | Outcome |
|--:|--:|---|
| 50 million | Of 8,000 operations | The merge gained 1.5 points in 14 minutes. It ended 19 minutes after the cap was raised to 25 MiB/s |
| 700,000 | 1,333 | Stopped after 16 minutes, at 17 to 49% |
| 550,000 | 600 | Ended on every member after 11 minutes |
| 450,000, in place | 600 | Ended on every member after 25 minutes |
| 1,000,000 | 800 | Stopped after 70 minutes. Two members had finished their merges, after 34 and 52 minutes, and none had finished the job |

**Cause, as far as it is measured.** The job has only a small share of a saturated disk, and compactions take most of the rest. The longer it runs, the larger its side buffer grows, which adds compactions and takes room.

**Fix.** [Upkeep is held beside a job](../design/upkeep-beside-jobs.md), and a starved job gets no third pass. The last row's case now takes one member 7 to 8 minutes.

**Tests.** `HoldTest`, `AHoldLeavesTheLastLevelAloneAndLevel0Low`, `AJobThatIsStarvedGetsNoThirdPass` and `TakesWhatTheLogLeavesOfAStatedCapAndSeesNoOtherCap`.
