# Small changes at the peak, each alone

A prototype with seven changes had taken a build's read p99 from 17 ms to 2.2. Four of them were landed, and each was then switched off alone.

Five members of 4 cores on a quiet 32-core EPYC held 4 million invoices in memory, with default settings and so with the history on. They took 360,000 operations a second. Each fresh set ran five
plain builds, one for each row below, and then a unique one. Six sets were at `d72312d3` and six at `44018025`. Ten finished, with no wrong answer and no failed request, but with no final audit. Six of them ended with requests unsent.
The other two passed their time limit, and both lacked the cheaper unique check. Latencies are from one session in 16.

| Plain build: median and range of ten | Live after, s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| All four | 2.9 (1.5-5.2) | 15 (7.3-48) | 32 (14-49) |
| Without keeping apply off the network threads' cores | 2.9 (1.4-14) | 22 (10-41) | 43 (18-139) |
| Without an arena for the idle class | 1.9 (1.4-9.9) | 9.3 (7.1-14) | 20 (11-186) |
| Without keeping the reserve ahead of apply | 1.8 (1.4-2.2) | 8.4 (5.2-21) | 24 (10-49) |
| All four, and sort buffers on huge pages | 2.1 (1.8-5.1) | 12 (5.3-16) | 26 (12-40) |

Before a build, read p99 was 1.5 to 4 ms, and write p99 mostly 6 to 12. **So the goal of 1.5 times normal is missed by far, and so is the prototype's figure,** which also had a profiled build and no history.

- **Apply's placement gains.** Without it read p99 was the highest of the five builds in eight sets of ten.
- **The arena and the reserve show no gain.** The builds without them were even quicker than the first row. The order was one cycle, begun at different places, so the first row nearly always came right after the
  build on huge pages, which may have slowed it. That was a mistake in the method. The next step is to repeat this in random order, and to delete either change if it still gains nothing.
- **Huge pages were not landed.** They gained nothing over the two rows above them. Unlike the prototype's, these buffers were not kept between builds.
- **Keeping session records out of the memtable was not built.** The prototype is wrong when the cache evicts a record, and it saved only 7% of apply.

| Unique build | With [the cheaper check](unique-key-check.md), six sets | Without it and its list of tables, four sets |
|---|---|---|
| The leader's network threads afterwards, cores | **2.06** (1.98-2.24) | 2.41 (2.34-2.56) |
| Write p99 in the next 4 s, ms | 206 (34-423) | 160 (44-1,093) |
| Live after, s | 3.9 (2.6-5.4) | 3.5 (3.0-5.1) |
| The median member's peak memory, MiB | 6,403 (6,315-6,538) | 6,459 (6,312-6,519) |

The check saves a third of a core, and costs no memory that shows. Writes still fall behind after a unique build, so the leader has another limit.

## The arena and the reserve, measured again

Both were deleted. This time each was judged by the waits that it should remove, in mixed order, on one member.

| | With it | Without |
|---|---|---|
| Network threads' and apply's waits for locks in 0.8 s of a build, ms, six builds | 6; 8; 10; 23; 24; 32 | 8; 8; 15; 25; 25; 74 |
| Apply's calls of `fallocate` in a new member's first 12 s of writes; their time, ms, three runs | 2 to 3; 0.2 to 0.3 | 40; 5 to 8.5 |

The reserve grows only when the need for it reaches a new height, so its lead saved those milliseconds once. Allocating only the new part of the file stays. The arena was not measured on full cores, where a starved worker could hold a lock for longer.
