# What limits a migration under traffic

Invoices of 1 KB with one secondary index, and the traffic of `underway bench`. No request failed and no answer was wrong. Cells of p99 have ms before the job,
during it, and in the clean-up after it. The two designs built for these targets are in [the design](migration-design.md#two-designs).

## One machine, 60,000 operations a second

`tools/peak.py migrate --rate 60000 --cores 4 --documents 3000000 --seconds 20`, without the final audit. The target is 33 to 47 s, p99 within 1.5x, and no pause over 50 ms.

| Data | Commit | Seconds: majority; all | Read p99 | Write p99 | Write pause, ms |
|---|---|---|---|---|--:|
| On the one disk | An early `96b0cd8` | 57; 81 | 1.3; 4.4; 3.4 | 4.5; 156; 7.7 | 79 |
| | `3a750be` | 52; 64 | 0.7; 2.1; 1.3 | 3.5; 63; 6.1 | 57 |
| | `3a750be` | 45; 51 | 1.3; 1.5; 1.3 | 6.1; 107; 27 | 187 |
| In memory, as a control | An early `96b0cd8` | 29; 41 | 0.5; 1.2; 1.3 | 1.3; 2.8; 2.4 | 16 |
| | `3a750be` | 30; 41 | 0.7; 1.0; 1.1 | 1.6; 2.7; 2.4 | 32 |

**On the disk it is missed,** and 0.4.0's one run, of 39 s, was faster than any of these. It ran on another day's machine, and the two were not timed in turn.
The second run also saw one election, perhaps while it loaded. These machines' cores waited 14 to 110 s for their host.

**The roofline is the disk.** Five members write their runs and tables, about 23 GB, to the device that syncs their five logs. To end in 40 s they need 580 MB/s on top
of the traffic's writes. The device took 750 to 1,500 MB/s for a few seconds, and then 280 to 460 for about twenty, and write p99 was worst in those. Without the
disk the time is met and p99 rises 1.45x and 1.65x. Most of that rise is still there after the job, when the set serves from format 2.

Only writing less would meet it, and runs are half of the bytes. Doing without them [does not scale](migration-cost.md#options).

## Five machines of 8 cores, 21,000 operations a second

Each set migrated to format 2, back, and to 2 again, and was then audited. The first set of each size ran while 200 other machines were being started and loaded.

| Invoices | Commit | Seconds: majority; all | Read p99 | Write p99 | Write pause, ms: during; after |
|---|---|---|---|---|---|
| 10 million | `59faf85` | 39; 41 | 11.3; 9.7; 13.1 | 15.4; 18.2; 15.7 | **62**; 17 |
| | | 35; 41 | 11.3; 10.6; 11.8 | 15.4; 14.6; **36.4** | 20; **81** |
| | | 35; 37 | 11.3; 9.1; 9.9 | 15.4; 13.6; 18.7 | 33; **62** |
| | `5ec07d9` | 27; 45 | 8.1; 7.7; 6.6 | 11.1; 12.8; 11.5 | 36; 31 |
| | | 23; 42 | 8.1; 6.9; 9.9 | 11.1; 13.6; **49.7** | 43; **108** |
| | | 25; 39 | 8.1; 7.6; 5.2 | 11.1; 15.6; 9.6 | 30; 23 |
| 1 million | `59faf85` | 6.5; 6.9 | 12.5; **21.8**; **43.5** | 14.7; **22.5**; **229** | 23; **193** |
| | | 6.4; 7.2 | 12.5; **66.6**; 15.9 | 14.7; **106**; 17.9 | **112**; 22 |
| | | 6.9; 7.7 | 12.5; 13.4; 13.7 | 14.7; 17.7; 15.5 | 30; 18 |
| | `5ec07d9` | 5.5; 7.0 | 5.2; **58.4**; **27.6** | 11.3; **158**; **112** | **86**; **107** |
| | | 5.2; 7.9 | 5.2; **74.8**; **8.1** | 11.3; **80.9**; 12.5 | **50.5**; 31 |
| | | 5.4; 7.9 | 5.2; 6.7; 6.4 | 11.3; 13.4; 10.1 | 31; 18 |

Ten times the documents took 5.3x to 5.7x as long for the set, and 4.7x to 5.4x for its majority (medians). Before the jobs, writes paused for up to 43 ms.
The small collection was loaded just after the large one had been dropped, so its first two migrations ran while that was being freed.

**The clean-up's pause.** Each member's kernel freed 0.6 to 1.2 GB of its cache within two seconds, once in each migration, and the pause of 108 ms fell in the leader's.
These machines [lose their network when they hand memory back](migration-pauses.md#the-cause).
Deleted files wait to be freed gradually, but only while they hold under a thirty-second of the descriptors. These machines allow 20,000, which makes 625 files, and
the packaged service allows 2,048. As a control, a build that let 1,666 wait freed at most 0.4 GB in a second:

| Seconds: majority; all | Read p99 | Write p99 | Write pause, ms: during; after |
|---|---|---|---|
| 32; 40 | 6.3; 6.7; 6.4 | 9.5; **15.2**; 9.5 | 24; 16 |
| 31; 39 | 6.3; 7.2; 6.7 | 9.5; 12.9; 12.0 | 18; 28 |
| 30; 37 | 6.3; 8.3; 7.2 | 9.5; **15.4**; 12.2 | 31; 25 |

No clean-up showed, though write p99 during two of the jobs was 1.6x. That share is not kept: tables and connections may take five sixths of the descriptors. Giving
waiting files a name instead of a descriptor would remove the limit, and was not built.

**A busy leader.** With each member held to 4 of its machine's cores, 3 million invoices and 60,000 operations a second, the set took 27 and 32 s, and its majority 16
and 19. Side buffers held up to 400,000 records. Its p99 was about 100 ms with or without the job, so it says nothing of latency. An earlier leader took 110 s, but
its 4 cores also carried the network's tunnels.

## Capped disks

Five machines of 2 cores and 8 GiB, disks capped at 64 MiB/s each way, 10 million invoices and 600 operations a second. One member's bound is 220 s, so the target is 330.

| Commit | To format | Seconds | Over the bound | Read p99 | Write p99 | Write pause, ms: before; during |
|---|--:|--:|--:|---|---|---|
| An early `96b0cd8`, with 0.4.0's pacing of the disk | 2 | 304 | 1.38x | 5.0; 5.8; 5.1 | 9.2; 10.4; 10.0 | 66; 56 |
| `59faf85` | 1 | 326 | 1.48x | 5.8; 6.8; 6.1 | 11.1; 11.6; 10.2 | 56; 82 |
| | 2 | 337 | **1.53x** | 5.4; 6.8; 5.6 | 9.0; 9.9; 11.1 | 41; 64 |
| | 1 | 327 | 1.49x | 5.4; 8.0; 7.2 | 9.0; 10.8; 10.2 | 41; 71 |
| Just before `5ec07d9`, with its floor | 2 | 385 | **1.75x** | 7.3; 10.9; 6.6 | 10.9; 12.3; **418** | 28; 78, and 430 in the clean-up |
| | 1 | 397 | **1.81x** | 7.3; **14.6**; 7.1 | 10.9; 9.9; 8.1 | 28; 64 |
| | 2 | 378 | **1.72x** | 7.3; 10.0; 8.8 | 10.9; 8.4; 6.7 | 28; 50 |

The last of these **missed it,** on the same machines. In its runs two or three followers took 315 to 341 s, as before, and the others 377 to 397; the leader waits for them.
The set passed its audit afterwards.

### Why some members were slow

Two changes in between could slow a member: `a45b7df`, which keeps a disk's capacity once found, and the floor below. On quieter machines the same code took 305 s, and four lone
members 267 to 270 with part of their data cached. No limit fell below the stated cap's, which speaks against the first.

The floor reproduces it. A job that got too little for half a second was held to 0.125 of a core for ten, and a member here needs 0.8. So each short shortage, as when a compaction or the host takes
both cores, cost about 8 s. Since `705aeab` the first lasts one second, and the workers then return to the idle class. Only one that comes back within 3 s lasts ten.

In one migration, members ran different builds with cold caches. Two also had both cores filled for 0.8 s in every 36, during the scan and the start of the merge.

| | Cores filled | Scan, s | Merge, s | All, s |
|---|---|--:|--:|--:|
| `a8e933e` | Yes | 204 | 166 | **378** |
| `705aeab` | Yes | 152 | 165 | 323 |
| `705aeab` | No | 139; 139 | 158; 170 | 303; 317 |

### Keeping the disk reading

The scheduler leaves 15% of a cap to requests. At the remaining 54 MiB/s, reading the old copy takes 140 s and writing the new one 148, and neither can begin before the other ends. That roofline is 1.3x the bound.

The merge wrote at that limit, but the scan read only 43. At the end of each round all workers write their last runs, and nothing reads. A model of that gave 44, and was used to choose what to build.
Ending the workers one after another gained nothing in it. Smaller buffers did.

| Workers; seconds of the limit in each one's turn | Model, MiB/s | Measured | |
|---|--:|--:|---|
| 4; 0.7 (`a8e933e`) | 44 | 40 to 44 | |
| 2; 0.5 (`705aeab`) | 50 | 49 to 51 | But 39 to 44 in one migration, which took **346 s**. Three members' disks stalled at the same moment in it, and writes paused for 1 s |
| 4; 0.3 | 49 | 48 | 80 s of scan |
| 3; 0.3, with half as many files (`eac2bc5`, kept) | 49 | 49 to 50 | Likewise |

Shorter turns make more runs, and each range of the merge reads a block of every run. With 92 ranges the merge read 41 MiB/s, and often waited for that, as the table before shows. With about 37 (`3dc6c76`) it took 147 to 153 s.
Carrying the buffers into the next round would close the rest of the gap, about 12 s. It was not built, since every checkpoint, pause and change of phase would have to know of them.

## At 360,000 operations a second

`tools/peak.py migrate --rate 360000 --cores 5 --documents 2000000 --seconds 10`. This machine cannot carry that rate without a job, so no p99 here can be within its target.

| Commit | Served a second: before; during | Seconds | Side buffer, records | Write p99, s: before; during |
|---|---|--:|--:|---|
| An early `96b0cd8` | 342,000; 314,000 | 85 | 2,485,000 | 1.1; 50 |

This is one run. The migration ends, with no election. Apply writes each changed document twice while it runs, and the set has no room for that.

## Members that share their cores

With five members and the generator on the same 8 cores, read p99 rose from 1 ms to over 600. `ps` showed all 40 workers leaving the idle class within a second. A
starved job kept a quarter of what its *own* requests left, nearly two cores, and so starved the other members' jobs in turn. Since `5ec07d9` it keeps only its floor.

On 4 cores, with 250,000 invoices and 6,000 operations a second, in turn:

| | Seconds | Read p99: before → during | Write p99 |
|---|---|---|---|
| `59faf85` | 11.5; 13.3; 13.9 | 3.1 → 14; 3.9 → 49; 6.5 → 49 | 6.1 → 22; 7.9 → 65; 11 → 65 |
| With the floor alone | 17.7; 19.3; 21.4 | 3.6 → 11; 5.4 → 12; 4.6 → 10 | 7.2 → 20; 8.8 → 20; 8.1 → 18 |

It takes half as long again, and p99 still rises two to three times. On 8 cores, with 500,000 invoices and 12,000 a second, read p99 during the job fell from 227 and
672 ms to 2.2, 0.9 and 2.3, from a normal 0.7. The migration took 13, 11 and 17 s, where it had taken 8 and 6.
