# One queue for the disk

Five members of 8 cores [throttled their own jobs](../bugs/noise-passed-for-a-cap.md) to 20-50 MB/s on disks with no cap, and one then took nine times as long as the others. The aim was one rule
from backlogs to shares, with a queue for the disk and one for the cores. **The disk's queue stands. The cores' queue lost**, and is [a patch](../patches/cores-by-backlog.patch). [A later design](sharing-the-cores.md) took its place.

## The design

| Part | What it does | What it replaced |
|---|---|---|
| `SharesFor` | Gives jobs and copies a weight of 16, and flushes and compactions 1 to 1,024 by their backlog | Shares by the number of threads, and upkeep that passed the limit once it was behind |
| `WeightedQueue` | All work that owes time pays at once, by weight, so nothing is unused while a thread waits | Two token buckets |
| `DiskQueue` | Counts requests, the log and all else first, and prices a transfer by what they leave | Most of `DiskBudget` |
| `CapFinder` | Measures a cap only while the limit is lifted | The search that grew a limit slowly, with 25 constants |
| `Probation` | Gives an inferred limit a lease of 1, 8 and then 64 s. Each refutation doubles the evidence that the next one needs | Nothing |

The cause of the false caps was that work at a limit moves the same rate through any stall. So noise confirmed a limit, and then lowered it. The limit for slow syncs was never checked
either, and its floor of 32 MiB/s matches what the members showed.

Requests and the log are counted, but never wait in the queue. Under a stated cap the count is the control group's. Otherwise it is the kernel's count of the process's reads, and the log's own
count of its writes. So without a stated cap, unpaced writes, such as a received copy, are not seen.

## In simulation

The simulator is that of `tests/unit/runtime/disk_policy_test.cc`. A noisy disk has no cap, and stalls of 10 to 200 ms for 25 to 67% of the time, always or in spells: 36 kinds, with three seeds each.
The caps are hidden and beat every 0.1 s, with twelve seeds each.

| | Before | After |
|---|--:|--:|
| A job's speed on a noisy disk, over its speed with no limit: worst; tenth; median | 0.16; 0.32; 0.79 | **0.78; 0.90; 0.98** |
| 32 MiB/s for 120 s: the share of the cap; syncs over 3 ms | 0.90; 0.30% | 0.88; 0.45% |
| 64 MiB/s for 45 s, in bursts | 0.89; 0.58% | 0.91; 0.87% |
| 600 operations a second for 120 s | 0.89; 0.64% | 0.89; 0.83% |
| 4 MiB/s for 120 s | 0.87; 1.07% | 0.84; 1.23% |

**The price is about half as many stalls again under a real cap that is hidden**, since each test meets the cap twice. With some seeds over 1% of syncs are slow, in the old design as in the new.
These figures are from before the last change, which takes a unit for known only if the size of transfers has doubled or halved.

## On a member

One member migrated 600,000 invoices on a loop device, under 600 operations a second, on a busy machine. Each cell is one run. The noise was a hidden cap of 1 MiB/s that came and went
every few tens of milliseconds, in spells of 1 to 3 s. Release 0.6.1 also lacks other changes, so its seconds compare only roughly.

| Disk | 0.6.1: s; read and write p99, ms | With the queue |
|---|---|---|
| Noisy, with no cap | 38; 110 and 137 | 25; 107 and 133 |
| 48 MiB/s, hidden | 34; 5 and 16 | 27 to 29; **8-33 and 42-48**, in three runs while the finder was being mended |
| 48 MiB/s, stated | Not run | 29; 3.8 and 7.4, against a normal of 4.2 and 7.2 |

So a job of half a minute on a hidden cap is worse for requests. It finds the cap and tests it twice in each direction, and p99 allows only 0.3 s of stalls. On five machines with 50 million invoices
and noisy hosts, builds were held by limits for under 3% of their time.

## What failed on the way

- **A stall at the test's start as proof.** On paper, noise gives one within a tenth of a second. A test now measures a whole interval.
- **Trusting two equal measurements.** Spells of noise repeat their rate, and a job kept a third of its speed. A cap is not confirmed while the disk was lately half as fast again.
- **Small transfers under any low cap.** They slow the work, which then confirms the cap. They are not used while there is doubt.
- **Forgetting a cap whose test found no work.** A real job comes in bursts, so its cap was found again every few seconds and never confirmed. The simulator had not shown that.
- **Dispatching one waiter at a time,** on paper. A thread is away from the queue while it transfers, so one thread could never get over half.

## Two later attempts

**Giving way to requests.** When their reads doubled at once under a stated cap, a compaction kept 7 of 10 MiB/s for 10 s, since requests cannot show more than they are left. Now, while the disk stays full for half a second, they are taken
to want half of the rest. In a model where they go from 25% of the cap to 55% or 80%, they were short for 2.6 and 5.1 s, and are for 0.6 and 1.2. That was not run on a real disk.

**Fewer stalls under a hidden cap: not landed.** A test meets the cap three or four times, not twice, since the workers leave the last stall together and overshoot. Each cure cost more elsewhere. These have twelve seeds for each cap, and three for each noise.
The first row is the code as it stands. Its figures for noise are worse than those above, which were of earlier code.

| | Syncs over 3 ms under the four caps above, % | A job's speed under noise: worst; tenth; median | Tests that fail |
|---|---|---|---|
| As it is | 0.45; 0.87; 0.99; 1.23 | 0.66; 0.85; 0.94 | |
| After a lease with no stall, one stall confirms the cap | 0.45; 0.82; 0.84; 1.23 | The same | |
| Half the pace for the first 0.15 s of a lease | 0.35; 0.85; 1.38; 1.06 | 0.70; 0.84; 0.94 | Noise |
| A pause of 40 ms at the start of a lease | 0.29; 0.84; 0.66; 1.03 | 0.52; 0.83; 0.94 | Noise |
| The same, only for a confirmed cap | 0.39; 0.84; 0.90; 1.12 | 0.66; 0.85; 0.94 | With 60 ms, learning the unit |

A pause makes the stalls end, which passes for evidence of a cap.

## The cores

With the same shares for the cores, and no sprints or head starts, every simulated test passed. But five members of 4 cores at 360,000 operations a second did not finish a series of six builds in
170 s, in six sets of six. With the old rule five sets of six did, in about 85 s. So the old rule is back.

The guess was that a high backlog of compactions starved the job. So two more curves were tried, which pass a job's weight only at a backlog of 0.8 and of 0.95. Each set ran five plain builds and a
unique one, and was stopped after 105 s. The two commits took turns on a quiet machine, and the old rule's sets also [varied other switches](small-changes-at-peak.md).

| Rule for the cores | Sets that finished | Plain builds, s | Unique builds that ended, s |
|---|--:|---|---|
| Ranks, sprints and head starts | **5 of 6** | 1.5 to 14 | **2.6 to 5.4** |
| By backlog, passing a job at 0.4 | 0 of 2 | 1.9 to 23 | 28 |
| At 0.8 | 0 of 2 | 2.6 to 3.8, and none ended in one set | 36 |
| At 0.95 | 1 of 2 | 1.4 to 5.7 | 19 |

**The guess was wrong.** The later curves did not cure it, and builds were slow at a backlog near 0 too. Averaged over 4 s, a job got at most 0.7 cores under either rule, and upkeep about as much as the job or more.
The cause was [found later](sharing-the-cores.md#why-the-earlier-patch-lost). What the patch still lacks is any reserve for a job that is between two rounds, the lower rate of flushes beside busy requests, and the head start's hold on postponed compactions.
The next step is `underway jobs explain` on one slow unique build. The simulator gives each thread whatever it is allowed, so it cannot show this: it needs a model of the kernel's idle class.
