# The write lane

The limit, the first trials and the plan come first. [What was built](#what-was-built) differs from the plan, and gains half as much.

## The limit

Three members of 8 cores (EPYC) take 136,000 writes a second. The leader's six network threads ran 5.0 cores and waited for 0.6, which is 37 µs a write. The leader used 7.4 cores in all, or 54 µs
a write. At 250,000 a second, 8 cores allow 32.

**It is the cost of each write, not a lock.** On a Xeon, a write took the network threads 25.2 µs on a member of 3 cores and 25.9 on one of 9, and trying for locks took 0.2. The
EPYC's leader was not profiled, so contention there is not ruled out.

| Network threads, Xeon | µs of 26 |
|---|--:|
| Kernel, of which sending the reply is 7.2 | 9.3 |
| Parsing and evaluating the statement, with reading its document | 5.6 |
| The call, its parsing, and handing it to the writer | 4.5 |
| Encoding and sequencing | 2.2 |
| The session's record and digest | 1.7 |
| The commit's callbacks, the reply and freeing | 3.2 |

## Trials

One member of 8 cores took 3,000 sessions of inserts and updates. Switches changed in random order every half second. Each cell is the network threads' median µs for a write, in
three runs of 19, 20 and 7 turns. Other programs shared the cores, so rates say nothing.

| Trial | µs | Gain |
|---|---|--:|
| None | 31.6; 28.3; 25.8 | |
| One log entry for a round's writes | 31.9; 27.8; 24.7 | -1 to 4% |
| Stages: prefetch the documents, session records and overlay cells of eight writes, then evaluate them | 30.3; 26.4; 24.3 | 4 to 7% |
| No check for a duplicate `_id`, as a bound | 31.0; 26.0; 24.5 | 2 to 8% |
| All three | 28.5; 24.4; 22.2 | 10 to 14% |

One entry also took 14 to 22% from the log thread. Followers were not measured.

## The plan

The gains are estimates, in µs of 26.

| Step | Gain |
|---|--:|
| A lane for single statements that name their `_id`. A round's requests share one `Draft`, and each keeps only its `Call` and a small result. Any conflict, wait or cold read falls back to today's `Execution`. `Action` and the sessions' code serve both | 4 |
| Stages within the lane, as tried | 1.5 |
| One entry for the round, as tried. First decide whether change events of different writes may share a cluster time, and judge each caller's rights | 0.5 |
| Apply keeps each collection's greatest `_id`, and an insert above it asks only the overlay | 1, for rising ids |
| The overlay points into the entry's bytes, and keeps no second copy of the document | 0.5 |

That leaves about 18.5 µs, half of it the kernel's. The leader's 54 µs would fall to about 43, or **185,000 writes a second** on 8 cores, and the peak would rise by up to a quarter.

So the network threads alone cannot reach either target. The leader's other threads take 17 µs, of which apply and its helpers have 8 and flushes 4. Giving apply the keys and documents that the leader has
already made might save 3. Beyond that, only fewer sends would help, as when a proxy overlaps requests, or more cores. One flush thread was 85% busy at 135,000 on the Xeon, so it is the next serial limit.

## What was built

`write/lane.h` gathers a round's single writes. Each is still evaluated by its own `Execution` and `Draft`, so logins, retries, validators, blocks and overload control have one
implementation. The drafts borrow one basis, are prefetched in eights, and become one log entry. A thread with 16 writes in flight then **rests**: it leaves its sockets alone until
a commit wakes it, or for 25 µs a write, up to 1 ms.

Five members of 4 cores (EPYC, files in memory, 2 million invoices) took 330,000 operations a second. The switches of `900036f8` changed in random order each second (`tools/flip.py` there). A
cell is the median, and for the first column the range, of six runs of three turns each. The leader also had a twenty-fifth of the reads.

| Leader | Network threads, cores | Consensus; log; apply | Write p50, ms |
|---|---|---|--:|
| No switch on | 2.25 (2.16-2.29) | 0.34; 0.07; 0.44 | 2.6 |
| Prefetches and one entry | 2.24 (2.16-2.27) | 0.33; 0.07; 0.41 | 2.5 |
| A rest of up to 0.5 ms alone | 2.10 (2.05-2.18) | 0.34; 0.08; 0.44 | 3.3 |
| That rest and prefetches | 2.07 (2.03-2.12) | 0.35; 0.08; 0.42 | 3.1 |
| All, resting up to 0.25 ms | 2.13 (2.08-2.18) | 0.32; 0.07; 0.42 | 2.9 |
| All, 0.5 ms | 2.06 (2.00-2.13) | 0.32; 0.07; 0.41 | 3.0 |
| **All, 1 ms** | **1.93 (1.88-2.03)** | 0.32; 0.06; 0.41 | 3.2 |

So the lane gains **14%**, where the plan hoped for 29%, and the median write takes 0.6 ms longer. Write p99 varied more between runs (5.4 to 15 ms) than between rows. The rest, which the
plan lacked, is most of the gain. With 160 sessions in a closed loop it cost 9% of the rate, in one run on a busy host.

### Choices

- **One draft for the round**, as planned, was rejected on paper. One conflict would make every write of the round run again, and with a few hot documents most rounds have one. Separate
  drafts take about 0.4 µs each, and the sequencer drops only the losers.
- **Writes of one entry share a cluster time.** They were in flight together, and have read nothing in common, so no client can have seen an order among them.
- **Before set version 7** each write keeps its own entry.
- **The consensus thread's rest** counted entries, and now counts writes.
- **The greatest `_id`** was not built. The check for a duplicate took 1.2% of a leader that served as many reads as writes.

### What failed

- **We guessed that wake-ups made a write dearer on the EPYC than on the Xeon.** The three threads switched only 5,500 times a second, so they did not.
- **A rest on every network thread**, of 0.1 or 0.25 ms, left followers at 1.55 to 1.65 cores, and raised the median read from 0.38 to 0.5 and 0.64 ms.
- **The program's code on huge pages**, in three of the six runs, changed nothing.

## Prefetches that the compiler dropped

A profile showed a read of ten documents waiting for memory just after it had prefetched them. The object file had no such instruction: g++ 12 takes a function that only loops over
`__builtin_prefetch` for one without effect, and removes its calls. So the value cache had prefetched only its buckets, also in all the trials above. `base/prefetch.h` now prevents that.

Fetching a read's documents fell from 17.0 to 13.7% of a network thread (Xeon, one profile each). The thread's 14.0 and 13.7 µs a read are within the noise.
