# Pacing a job

A build wants every core and the whole disk, and requests must not notice. Unpaced, it raised read
p99 eightfold.

## Sharing cores

Five members on one idle 32-core EPYC virtual machine and one disk, 3 cores each; 4 million invoices
of 1 KB; `underway bench --rate 15000`. Medians of three runs. Before the build, p99 was 0.7 to
0.8 ms for reads and 1.6 to 2.1 ms for writes. `UNDERWAY_PACING` chose the way in these commits.

| Commit | Way | Live after, s | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| `cb9f10c` | None (two runs) | 3.3 | 6.6 | 10.2 |
| | Feedback on p99, by sleeping | 17.6 | 3.6 | 14.7 |
| | `SCHED_IDLE` | 5.0 | 3.3 | 12.0 |
| | `SCHED_IDLE` and feedback | 18.1 | 2.1 | 13.7 |
| | `sched_yield` in the scan and merge | 4.7 | 5.3 | 13.8 |
| | The same, and nice 10 | 3.5 | 3.2 | 6.0 |
| `49b57de` | Yields everywhere: sorts, flushes and compactions too | **3.2** | **1.7** | **6.2** |
| | The same, and nice 10 | 4.2 | 1.5 | 10.6 |
| | The same, nice 10 and one core left free | 3.8 | 1.4 | 6.5 |
| | The same, nice 10 and pinned workers | 3.4 | 1.6 | 6.1 |
| | The same, and `SCHED_IDLE` | 4.1 | 1.3 | 7.7 |
| | The same, `SCHED_IDLE` and pinned workers | 4.1 | 1.4 | 7.6 |

Yielding alone stays. It is the fastest, needs no privilege, and cannot invert priorities on
RocksDB's locks. It also sets its own floor, which `SCHED_IDLE` cannot: an unprivileged thread has
no way back from it.

Feedback was the first guess, and the worst. At a tenth of the time it still missed, because a woken
thread waits out a time slice whenever a worker is running at all.

A timeline of slow requests showed the next cause: they came in bursts, one for each checkpoint's
flush. Flushes and compactions now yield too, from a table-properties collector. `listJobs` was
another suspect, since it read side buffers and wrote a file on a network thread; it now does no
I/O. Those changes and the direct scan came together, so the table does not separate them.

## Sharing the disk

Yielding does nothing for a log sync that queues behind a job's writes, so here feedback earns its
place. One member on 3 cores migrated 4 million invoices under 1,500 requests a second, on a disk
capped at 200 MiB/s. Write p99 was 1.3 to 2.1 ms before. Two runs each:

| Way | Seconds | Write p50, ms | Write p99, ms | Longest pause, ms |
|---|---|---|---|---|
| No feedback (`49b57de`) | 37; 33 | 48; 5.3 | 1,769; 639 | 814; 496 |
| Back off when p99 passes 1.5 times normal plus 10 ms | 39; 39 | 1.1; 1.0 | 248; 303 | 201; 300 |
| The same, and each file keeps 256 KiB in flight (`ba65a1d`) | 36; 36 | 1.2; 1.2 | 24; 28 | 63; 53 |

The 10 ms keep the controller out of delays that come from sharing cores.

On a disk capped at 6 MiB/s, a cold scan still took nearly all of it: rests were cut to 0.2 s, and
six workers each had their own share. `315bb9c` rests for up to 3 s and uses one worker while backed
off. That change has not been measured.

A worker often waits for a sync. Five workers on 3 cores took 3.25 s against 3.57 s for three,
within the noise; twelve on 8 cores took 1.28 s against 1.11 s for eight (`562e522`, `6b78d68`).
Only small machines get extra workers.

## Buffering every write, or only behind the scan

Skipping the writes that the scan has yet to reach was **not built**. Its gain was bounded instead:
at 15,000 writes a second a member used 16.2, 18.7 and 19.5 s of processor time in 8 s with no job,
and 19.6, 18.7 and 20.4 s with a paused build that buffered everything. That is about 8%, inside the
noise, and skipping saves at most half of it, in the scan only.

It would also need each range to be read at a snapshot taken after the range was marked. The scan
reads table files that may be older than that, which saves a fifth of a build's time.
