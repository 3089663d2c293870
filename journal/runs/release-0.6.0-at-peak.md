# Release 0.6.0 at the peak

Unless noted, five members of 4 cores on a 32-core EPYC held 4 million invoices in memory, at 360,000 operations a second.
[The manual](../../docs/performance.md#a-build-at-peak) has the command and the medians.

## Every build

Source `b56417d9`. Each set ran a flat-out step, and then these builds from left to right. Cells give seconds until live, and read and write p99 in ms.

| Set | Plain | Unique | Plain | Unique | Plain | Unique |
|---|---|---|---|---|---|---|
| 1 | 1.7; 11; 30 | 3.8; 20; 52 | 2.7; 9; 23 | 10.6; 19; 108 | 2.7; 12; 32 | 9.9; 17; 64 |
| 2 | 3.6; 22; 54 | 8.2; 43; 213 | 7.4; 16; 48 | 6.6; 25; 475 | 2.9; 13; 44 | 10.1; 11; 92 |
| 3 | 1.5; 9; 33 | 3.4; 39; 79 | 2.3; 11; 28 | 9.9; 13; 50 | 3.6; 10; 40 | 10.2; 20; 108 |

## Why some builds take three times as long

We guessed that a build slows down once its sprint of 2 s ends, or that a memtable which fills during a flush hurries compactions needlessly. A patched binary logged each phase,
each call of `HurryUpkeep`, and the processor time of each priority. Each variant ran on two fresh sets, in turn, on another machine of the same kind, with 6 s before each build.

| Variant | Unique, s until live | Plain |
|---|---|---|
| Unchanged | 19.3; 17.5; about 18, on a host that withheld up to four cores. Then 7.2; 3.7; 28.2 | 9.5; 3.2 |
| A sprint of 8 s | 7.1; 4.3; 7.6; 12.2; 2.7; 9.1 | 3.5; 2.7 |
| The same, and a full memtable hurries only flushes | 16.5; 10.8; 8.1; 17.8; 9.2; 27.5 | 2.1; 3.1 |

The longer sprint looks better in the second row and not in the third, and the unchanged source spans both. So nothing was changed. The first and the last set ran out of their 150 s,
in the last build and in the audit.

The trace shows where the time goes. These are the slowest members of the twelve unique builds with a longer sprint and the three on the calm, unchanged set. In all fifteen that was the leader.

| | Builds | Seconds | Core-seconds of the job | Of flushes and urgent upkeep | Of compactions |
|---|--:|---|---|---|---|
| Level 0 did not reach 20 tables during the build | 6 | 2.5-6.5 | 1.8-3.1 | 0.3-2.3 | 0-0.9 |
| It did | 9 | 7.4-23 | 2.4-4.9 | 1.7-8.1 | 2.0-10.3 |

At 20 tables all upkeep is hurried for 10 s, whatever the sprint. On the leader at this rate that also happens with no job. Flushes and compactions then take most of the spare cores, and
the job gets 0.2 to 0.4 of a core, which is about its floor. A slow build is also likelier to meet the mark, so the table alone does not show which is the cause. In three of the nine, the mark was
passed both before the build and in its first 1.1 s. In three others it was passed only after 8.9 s, and a full memtable had hurried upkeep from 3.5 s.

Writes are slowed only at 40 tables. So **the next thing to try is a higher mark while a job runs**, such as 30. It would not reach the goal: the quickest unique build took 2.7 s.

## History stops segments from being recycled

One member loaded 2 million invoices with `--log-retention-mb 128`, while a script noted each segment's inode. With the history, 119 segments used 114 files. Without it they used 17, 20 and 24, in three runs.
A kept segment returns as a spare only once it is compressed or dropped, and compression has a 64th of the cores. So until the history has filled its share of the disk, heavy writes go to growing files.

Nothing was changed. Filling spares with zeros beforehand would double the log's bytes, on a disk that is already short of bandwidth.

## Apply's prefetch

A note said that g++ deletes it. It does not since `f0304b6b`: the release binary has the instruction in `Applier::Apply`.

## An hour of pauses

`tools/failover.py pauses --repeats 415 --driver-rate 40 --cache-gb 0.25` ran for 61 minutes on `b56417d9`. Five members and both drivers shared two cores of a busy machine. The leader and a follower
were each stopped 1,245 times for 500 ms. There was no election and no error, and the longest wait was 530 ms.
