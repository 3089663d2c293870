# Where the time goes on the way to 0.7.0

These runs are model-run, with [`tools/scale/main_job.py`](../../tools/scale/README.md#the-main-job). [The baseline](where-the-time-goes-0.6.1.md) is release 0.6.1.

## The question

It was written before the run. One machine has one disk, and too little room for five full stores, so it cannot answer it.

With columns for small documents, direct cold reads and the first changes to jobs and to the scheduler, what rate do five machines of 8 cores hold with 50 million
invoices that are mostly not in memory, how far is each job from its limit there, and what is the next bottleneck? Release 0.6.1 takes a turn on the same machines,
since machines differ by up to 2x.

## The first runs

These ran `058ef561`, which has columns for small documents, rows sorted as numbers, direct reads and the new scheduler, but no overlays. Five machines of 8 cores held 50 million invoices of 200 bytes,
in stores of 7 to 10 GB. Each member had a control group of 4.2 GiB and default settings. The round trip was at least 3 ms, and hosts withheld up to 3.9 cores from a machine. Release 0.6.1 did not run on these machines.

| Offered a second | Job | Live after, s | Limit, s | Half; last, s | Job's core-seconds | Its waiting for cores; idle cores | Withheld from the last |
|---|---|--:|--:|---|--:|---|--:|
| 180,000, from 512 sessions each | Plain | 11.2 | 2.6 | 11; 27 | 13.5 | 3.6; 1.4 | 3.6 |
| | Unique | 19.9 | 3.4 | 20; 51 | 25 | 3.8; 1.5 | 3.0 |
| 180,000, from 2,048 | Plain | 10.5 | 2.1 | 10; 49 | 14.5 | 4.0; 1.3 | 3.6 |
| | Unique | 18.1 | 3.3 | 18; 89 | 24 | 3.5; 1.6 | 3.4 |
| | Plain, with the leader killed | 20 | 2.8 | 11; 20 | 15.4 | 4.5; 1.4 | 0.1 |
| 190,000, of which 40,000 writes | Unique | 38 | | | | | |
| 360,000 | Plain | 18.1 | 3.9 | 18; 61 | 14.7 | 4.2; 1.1 | 3.9 |

No answer was wrong and no request failed, in the 117 million of the three runs that are counted here. These runs had no final audit. The killed leader paused writes for 149 ms.

They showed four things.

1. **Every row came from a column file,** and a plain build read 0.5 to 1.1 GB where 0.6.1 read 6.9.
2. **The peak was not held.** At 360,000 the set served 57,000 writes and 252,000 reads a second before the build. At 180,000 it kept up, with a write p99 of 18 ms, but the follower on the noisiest host fell behind in builds. Its generator
   cannot move reads to another member.
3. **Members sometimes fell back to the pool of disk readers, and stayed there.** The pool then ran for up to 3.2 cores and waited for 23, and the leader took 22,000 writes a second. [Cold reads](../design/cold-reads.md) has the cause.
4. **A wrong guess about the generator.** With 512 sessions, a write latency of 17 ms already used them all, so the first run's writes waited for seconds in the generator. The default is now 2,048.

## The second question

It was written before the run. With overlays, the changes to jobs and the fix of that fallback, where does the time go now, beside 0.6.1 on the same machines? And does every index validate after a killed leader and a migration?
