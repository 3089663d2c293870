# A leader that is late with its build

## The problem

On five machines of 2 cores with disks capped at 32 MiB/s, the median follower built an index over 50 million invoices in 44 s, where its disk allows 42. The leader took 136 s, and an index is not live until
the leader has it. Its job got 0.16 cores, with 0.1 idle. At only 1,000 writes a second nearly every write had a round of its own, and those rounds took 0.2 cores of the member and about 0.4 of the machine's network tunnel.
Its host also withheld 0.3 cores.

## Options

| Option | Outcome |
|---|---|
| Hand over as soon as a majority has the index | [Built once](small-machines.md), and taken out: a handover under load pauses writes for 39 to 117 ms, and the aim is 25 |
| Give the leader's job a larger share | There is nothing to take it from but requests |
| Take [others' runs](shared-scans.md) | It spares the scan, but on these machines each byte received costs processor time too |
| **Fewer rounds while the job waits for cores** | Built, as `replica/round_pace.h`. The rest is a quarter of the measured time of a commit, so a fast network pays as little in proportion as a slow one |
| **Hand over early only where it will come anyway** | Built. A leader has three times the majority's time. If it would miss that even at twice its pace, it no longer waits that out. At 2 TB that is hours |

## Measured

Five other machines of 2 cores, with the same data, cap and traffic. Each row is one run, on the same machines, and both have the new order of the cores and dense blocks.

| | Live after, s | The median member, s | The leader's core-seconds | Write p50; p99 before the build, and in it, ms |
|---|--:|--:|--:|---|
| Rounds as they come | 97 | 39 | 27 | 10; 31, and 12; 47 |
| Fewer rounds | **67** | 39 | 25 | 9.5; 32, and 9.6; 35 |

The limit was 38 s. The leader's host withheld about 0.27 cores in both. On machines of 8 cores the same comparison showed nothing, since hosts withheld up to 3.5 cores from the leader.
The early handover has only its unit test.
