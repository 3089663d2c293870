# What limits the leader's writes, and a plan

Nothing here is in the product yet.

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
