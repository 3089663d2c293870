# KB19: slow migrations

**Known** from the project's own runs: [beside a hung member](../runs/migration-final-runs.md), and [under a hidden cap on operations](../design/disk-capacity.md). Other programs loaded the machine
in all runs below.

## Beside a hung member: the cause is full cores

Five members shared six cores, with 250,000 invoices and 2,000 operations a second. The fault came 2 s into the migration. Cells give the seconds until the other four had switched.

| | No fault | A follower's syncs hang | It is stopped |
|---|---|---|---|
| No busy loops | 5.4 | 5.9 | 5.9 |
| 18 busy loops on those cores | 36; 30 | 34; 23 | |

So the fivefold time repeats, and the hung member has no part in it. The leader switches last by design, here 0 to 4.6 s after the others.

Giving starved jobs the longer slices of upkeep was tried, and left out. With 150,000 invoices and the busy loops, three migrations took 11, 16 and 18 s, against 17, 19 and 18.

## Under a hidden cap on operations: a fix was tried, and failed

**How it showed.** A preloaded library held one member to 800 operations a second each way, in beats of 0.1 s. It migrated 700,000 invoices that were not cached. Beside
a query's cold scan, its limit on reads once stayed near 1 MiB/s for 30 s.

**Cause.** A new capacity is taken to be in bytes. If small transfers met the cap, the disk passed for a very slow one, for which transfers are cut to 32 KiB. Those moved as few
bytes, and so confirmed it. Where transfers did grow, the work stayed under the old limit for a minute before it tested that.

**Tried** (`ceb09b2`). Transfers were cut only once large ones had found the disk slow, and no longer if the rate then halved. If the mean transfer changed twofold, so that a cap in
the other unit would allow more, the limit was tested at once. A simulated job went from 9 to 15 MiB/s to over 78.

**Why it was undone.** It did not help real runs, below, and it slowed requests. The cap was met again after a change of mix. In simulation that cost a disk of 8 MiB/s about 1.5 s of heavy stalls, once. In one case of three under a cap on operations, the new estimate
was too high, and the syncs' p99 was 10 to 13 ms instead of under 3.

## What remains

**That change made no real migration clearly faster.** At 800 operations, four took 47, 93, 43 and 91 s, against 50, 89, 48 and 94 before. At 500, two took 109 and 146, against 102 and 146.
These builds also had the longer slices.

- Every second run was beside the cold scan, which took nearly all operations. The job's scan ended when that did. Requests come first by design.
- A merge of runs that are not cached took 27 to 35 s at 800 operations, and another merge 5 to 9. By the code, each piece opens every run with four small reads, and then reads ahead slowly.
- In the run of 109 s, a limit of 11 MiB/s was found in the first second, and took a minute to lift. The guess was that requests had used more operations then. A rule
  to lift the limit when they use fewer was left out: a simulation passed without it. With a burst of requests in their first 5 s, nine real scans took 12 to 16 s with both changes, and nine took 11 to 16 with neither.
