# Making a build cheaper and quieter

At 0.2.0 a build on one machine took 1.5 to 1.7 times as long as on `first-version`, and raised p99 up to tenfold. Neither had
been profiled. [Performance](../../docs/performance.md) has today's figures.

At 0.2.0, with a generator of 3 cores, five machines gave 13.2x MongoDB's speed with 8 cores (3.63 s) and 7.4x with 3 (6.69 s). Today's
3.44 s and 8.64 s are from other machines, and from turns that each end at peak and leave compaction behind. So they neither show nor
refute a gain at that size. The two releases were not run in turn there.

## Where the time went

We suspected fixed waits. A trace of the phases cleared them: of 2.1 s, the scan took 1.55 and the merge 0.5. The two ingests, the
drain and the last barrier took 0.05 together, and the first two barriers overlap the work.

So the cost was the processor's, and it was flat. One member on 3 cores of a busy machine, 3 million invoices, no traffic.
Decompressing documents is the same in both, so it is the unit, which takes out the machine's changing speed:

| Workers' time | 0.2.0 | `6b6eea9` | What changed |
|---|--:|--:|---|
| Decompressing documents | 1.00 | 1.00 | |
| Finding fields and making keys | 0.77 | 0.66 | Short copies are inline (`042fcdf`); a name's end is found with branches that the processor predicts, not `strlen` |
| Building index tables | 0.59 | 0.13 | Our own writer of RocksDB's format (`042fcdf`) |
| Merging | 0.46 | 0.33 | A key is compared with a range's end or the side buffer only if it changed early enough to pass it (`042fcdf`) |
| Copying from the page cache | 0.41 | 0.35 | |
| Sorting | 0.28 | 0.27 | |
| Walking the documents' tables | 0.26 | 0.21 | As for merging |
| Yielding | 0.25 | 0.07 | Every 100 µs instead of 30 (`d4715ea`) |
| Checksums | 0.24 | 0.10 | AVX2, chosen at run time (`042fcdf`) |
| The rest | 0.70 | 0.56 | |
| **All** | **4.96** | **3.68** | |

In turn, nine builds each, the member used 4.10 s (3.45-4.84) of processor time before and 3.33 s (3.01-3.64) after.

The table writer is about 250 lines where a library call would be better. It serves only indexes, since other tables need RocksDB's
filters. A test reads its output through RocksDB, and a review found that it had bypassed the rule for long keys (`43bfe70`).

| Tried, and not kept | Result |
|---|---|
| Our own LZ4 decoder, with few branches | 333 ns a document against the library's 304; two blocks interleaved, 276. Only parsing the 70 sequences, and copying nothing, takes 208. So skipping the bodies of documents could gain little |
| Three times as many runs, for smaller buffers | Undecided: the runs met the false disk limit below. Nor could they judge starting on seven cores instead of four |

## What requests waited for

Three members of 2 cores on one virtual machine, 3 million invoices, 5,000 operations a second of which 1,350 write. Every step of
the store and every log sync over 2 ms was logged, with its thread's processor time and page faults.

**Huge pages.** After each barrier apply stood still three or four times, each for 8 ms of *processor time and one fault*: the new
memtables touched fresh huge pages, which the host supplies 4 KiB at a time. That is over 1% of a short build, so it set the p99. The same
fault stopped reads for as long as the cache grew, with or without a job.

| Way, three or four builds each | Read p99 before → during, ms | Write p99, ms |
|---|---|---|
| Huge pages, as they were | 3.4-3.8 → 4.2-5.3 | 2.1-3.6 → 4.7-6.4 |
| None | 0.8-1.5 → 1.6-2.3 | 2.2-3.5 → 3.3-5.8 |
| **A thread touches them ahead** ([since deleted](mechanisms.md#warm-pages)) | 0.35-0.47 → 0.48-0.76 | 0.8-1.3 → 1.6-3.6 |

The rows ran minutes apart on a host whose load changed, so their levels are not comparable. What counts is the log: with the
warmer, the member that we read had no slow step in eight builds. It costs 40 MiB, and keeps the [gain from huge pages](storage-tuning.md#writes).
It broke a job budget of 32 MiB, under which the merge purges the allocator, so it is off for small budgets.

**Spare workers.** A job had up to five workers on fewer cores, so that a migration's waits for the disk left none idle. A build's
workers only waited for each other. The watcher took that for starving, and moved them all out of the idle class. In turn, four builds each:

| Workers on 2 cores | Live after, s | Read p99 during, ms | Write p99, ms | Times out of the idle class |
|---|---|---|---|---|
| Four | 1.6-2.1 | 1.5-2.1 | 2.5-5.2 | 2-4 |
| **Two** (`d4715ea`) | 1.7-2.1 | 0.5-0.8 | 1.6-3.6 | 0-1 |

**Log syncs** are what is left: 2 to 10 ms, often on all members at once, while the disk takes a flush, runs or tables. Neither leaving
the runs unwritten and unsynced, nor bursts of 64 KiB instead of 256, made a difference that nine or more runs each could show through the
host's noise. Both were dropped.

## A false disk limit

The first runs at 10 million took 3 s, and then 7 to 37 s on most members for minutes after one busy spell of their disks. The new
limit for [capped disks](job-pacing.md) had taken a shared disk's accidents for a cap. We inferred that from the workers' bursts, which had
shrunk to the least, and did not read the limit itself. `6b6eea9` exempted a build's writes; `35b9a4b` replaced that with a stricter test for a cap.

## On five large machines

These figures are from `6b6eea9` and `29d3e3c`, before builds read columns. Each member has its own machine and
10 million invoices, under half of MongoDB's peak load. Each machine runs its part of
`compare --generators 6 --cores 8,3 --sessions 384,1536 --seconds 10 --warm-up 5`.

| Three runs each | 8 cores, 17,243 a second | 3 cores, 8,128 a second |
|---|---|---|
| MongoDB: live, s | 53.5; 61.0; 43.9 | 63.9; 190; 73.6 |
| Underway: live, s | 4.07; 2.78; 3.44 | 8.91; 8.64; 8.06 |
| Its read p99; write p99, during over before | 0.94x-1.37x; 0.89x-1.46x | 0.63x-1.09x; 0.94x-1.12x |
| Its longest write pause, ms | 13-19 | 16-41 |

## Peak throughput beside MongoDB, on 0.3.0

Thousands of operations a second over 10 s in a closed loop, one in six of them a write: the median, and each run.

| | MongoDB | `first-version` | Underway | Ratio |
|---|--:|--:|--:|--:|
| Five machines, 8 cores | 34.5 (34.5; 28.3; 35.8) | | 209 (187; 331; 209) | 6.1x |
| The same, after the fresh load | | 107 (145; 107; 105) | 197 (193; 197; 197) | 1.8x |
| Five machines, 3 cores | 16.3 (16.3; 11.5; 19.2) | | 177 (181; 122; 177) | 10.9x |
| One machine, 3 cores | 20.2 (19.7; 21.1; 20.2) | 109 (109; 123; 100) | 229 (233; 229; 211) | 11.3x; 2.1x |

One tunnel cannot carry Underway's peak. So on five machines a further generator runs beside each member, for both systems alike, and reads
only from it. With 8 cores it shares the member's. MongoDB did best with 384 sessions and Underway with 1,536; on one machine each has 1,024.
