# A job on a disk that the log shares

Five members of 4 cores on one 32-core virtual machine with one disk migrate 3 million invoices at 60,000 operations a second. The goal is
33 to 47 s, with p99 within 1.5 times normal. Write p99 was 63 to 156 ms, from a normal of 4 to 6, and the time varied from 39 to 88 s.

## Where a write waited

Each member timed its log syncs, commits, apply steps and job steps, second by second. Three causes showed.

| Cause | How we knew |
|---|---|
| The job filled the disk's write cache | Its writes returned at once, at up to 1.7 GB/s in all. The median log sync went from 0.3 ms to 3.4, and a commit to 14 |
| One or two members believed in a cap that did not exist | Their limit stood at 35 to 60 MiB/s for the whole job, while the others wrote 200 |
| Drain steps touched fresh huge pages under the store's lock | About 25 steps on a member took 7 to 10 ms each, all of it processor time, with one fault |

## The roofline

A migration of cached invoices writes 12 GB on the five members. As a control, plain files were written beside the traffic, evenly, at 550 MB/s in all:

| Each second's median, over 14 s | Write p99, ms |
|---|--:|
| New files | 6.5 |
| New files, with as much freed | 4.0 |
| Files overwritten in place | 3.5 |
| Nothing, in the five gaps around these | 2.6 to 15 |

So on that machine the disk allows about 22 s, if the writes are even. The control also shows the noise: with no job, p99 varied sixfold. On the
second machine, whose figures follow, syncs took 10 to 20 ms whenever the members compacted together, with no job running.

## Slowing the job for the log

The scheduler listened only for stalls of a job's own transfers, and a write cache hides those. It now also compares the log's syncs with their
time when no job writes (`runtime/sync_budget.h`, `5ff2b79`).

| Design | Outcome |
|---|---|
| A fixed 110 MiB/s for each member | 75 and 87 s, before cached documents were kept out of the runs. Both runs lost a third of their cores to the host for a time, so their p99 says nothing |
| The mean sync, starting from 128 MiB/s | Write p99 was 23 and 39 ms, against 60 and 42 without. It took the bulk load's slow syncs for normal |
| The mean, with no slow start | In simulation, a stall of 15 ms every 0.1 s cost a job 85% of its speed |
| **The median of two windows in a row, with no slow start** | Kept. That simulated job loses under 20% |

The kept design was switched on and off in turn, in one binary:

| | Seconds, until every member is done | Read p99, ms: before → during | Write p99, ms | Longest write pause, ms |
|---|---|---|---|---|
| On | 40; 34; 36 | 0.7 → 2.4; 0.6 → 0.9; 0.8 → 1.0 | 4.0 → 20; 3.0 → 50; 20 → 35 | 38; 53; 72 |
| Off | 29; 27; 47 | 0.7 → 1.4; 0.8 → 1.1; 0.7 → 1.2 | 126 → 88; 2.9 → 23; 21 → 696 | 121; 52; 394 |

The median p99 fell from 88 ms to 35, and the worst from 696 to 50, for about 7 s. The ranges overlap, and three runs each are few.

## Caps that were not there

These made the time vary twofold. There were two ways to get one, and each now has a simulated test.

- **Two accidents.** Work at its limit moves the same rate at every stall, so a second stall seemed to confirm the first. A capacity is no longer
  trusted if the disk has lately moved half as much again (`4850eed`). Raising the trust in steps was tried first. It made real caps stall more often, and
  failed an existing test with every step size tried.
- **A bulk load.** The five logs then really do leave a member 40 to 50 MiB/s. The limit rises only while it holds work back, so it outlived the
  load. It is now tested again once the log writes much less (`20361cf`).

After the first fix alone, a migration still took 58 s. With both, the six runs above and one more took 27 to 47.

## Drain steps

A drain now touches its next few megabytes before it takes the lock. Steps over 3 ms fell from about 25 on one member to 4 on all five.

## What did not help

At 120,000 operations a second, with a variant chosen at random each second, the page warmer's scheduling class made no difference: write p99 was
6.4 ms as it is, 6.6 in the batch class, 8.1 in the idle class and 6.8 with the warmer paused. Without huge pages, three builds took 1.8 to 2.7 s
against 1.3 to 2.0, and their p99 was no better. BBR's pacing was suspected of delaying replies, but its rates were hundreds of Gbit/s.

## What remains

The time is met, and **write p99 is not**. Flushes and compactions are not slowed for the log, and they come on all five members at once. The floor of
32 MiB/s is also five times that on a shared disk. With the data in memory, [as a control](migration-under-traffic.md), p99 rose 1.45 to 1.65 times, and with a disk
for each member it stays near 1.5. So most of what remains is the shared disk.

## Release 0.4.1

Measured at `d09c6c9`, in turn with 0.3.1 (`abe72cc`), on a 32-core AMD EPYC virtual machine that ran nothing else. Both used the newer generator.
Each run is one migration on a fresh set, 25 s after its load. No answer was wrong, no request failed and every audit passed.

```sh
build/python/bin/python tools/peak.py migrate --rate 60000 --cores 4 --documents 3000000 --seconds 20
```

Each p99 is given before the migration, during it, and in the ten seconds of clean-up after it. *Host wait* is how long the virtual cores waited for the host's,
summed over about four minutes that include other measurements.

| | Majority, s | Every member, s | Read p99, ms | Write p99, ms | Longest write pause during it; in the clean-up, ms | Largest side buffer, records | Host wait, s |
|---|--:|--:|---|---|---|--:|--:|
| 0.3.1 | 47 | 142 | 0.8 → 3.6 → 3.7 | 2.9 → 7.8 → 11 | 25; 8 | 917,000 | 132 |
| | 71 | 132 | 1.0 → 1.6 → 1.9 | 44 → 6.7 → 17 | 38; 8 | 932,000 | 88 |
| | 46 | 102 | 1.4 → 2.2 → 2.0 | 5.6 → 8.3 → 12 | 21; 5 | 765,000 | 126 |
| 0.4.1 | 27 | 33 | 0.8 → 1.2 → 1.1 | 18 → 86 → 7.6 | 56; 36 | 406,000 | 107 |
| | 33 | 44 | 0.7 → 1.2 → 1.2 | 34 → 150 → 10 | 73; 21 | 623,000 | 29 |
| | 40 | 51 | 0.7 → 1.1 → 1.3 | 17 → 97 → 4.7 | 105; 7 | 682,000 | 22 |

The median time is a third of 0.3.1's: 44 s against 132. Read p99 rises 1.5 to 1.6 times, and is lower than 0.3.1's.
**Write p99 is over ten times 0.3.1's, and every run paused writes for over 50 ms.** 0.3.1 migrates in turns, so fewer members write to the one disk at once.
On a shared disk, the shorter time is paid for by writes.
