# Making requests cheap

The target is 60,000 writes and 300,000 reads a second on five 8-core members. [Performance](../../docs/performance.md) has the
results. This is how the work went, on five 8-core virtual machines with ten million invoices.

## The first profile

The first run reached 200,000 operations a second, with cores idle on every member. The limit was outside Underway: those machines
reach one another through a tunnel, whose one thread saturates at 50,000 to 65,000 requests a second. The work therefore went by
CPU for each operation, and generators moved onto the members (`bench --read-from`).

| Seen | Change | Effect, one run each |
|---|---|---|
| The leader ran 5,000 rounds a second, each a message, a sync and an apply step on every member | A busy leader rests 4 µs for each entry in flight, up to 0.75 ms, and not at all below 16 entries | Its consensus and log threads fell from 0.65 to 0.30 cores at about 25,000 writes a second, and its packets from 72,000 a second to 36,000 |
| Skip lists and caches missed the TLB | Huge pages from jemalloc | With the row above, a follower's apply fell from 1.2-1.6 to 0.9-1.3 cores |
| Writers slept on the sequencer's lock: 11% of the leader's network threads | It spins for a few microseconds first | `futex` left the profile |
| Followers read every document that they changed | [The log carries old key fields](log-contents.md) | Apply halved, in three alternations |
| A read that missed the kernel's cache held up every connection of its thread | Network threads read with `RWF_NOWAIT`, and a miss moves the request to a pool | `test_slow_reads.py` |
| With 3 cores, two network threads were full and the third core was not | Small members get one for each core | Not measured alone |
| Point reads churned the block cache | Hot values get two thirds of the cache, and level 0's filters stay in it | Not measured alone |

RocksDB's own way to avoid the disk, `kBlockCacheTier`, would send every miss of the block cache to a pool, though most of those are in
the kernel's cache. It was rejected on paper. RocksDB overlooks some failed reads, so the refusal is recorded beside the status, and a
network thread never opens a table.

## The second profile

The request path had no hot spot left, so the gains came from around it. Unless noted, three 8-core members took 45,000 writes and 120,000
reads a second, and the variants alternated every 10 s within one run.

| Seen | Change | Effect |
|---|---|---|
| Two system calls and two packets for each request | [A proxy may overlap requests](serving-requests.md) | One generator's machine carried 179,000 operations a second, where 60,000 had filled its tunnel |
| Flushes and compactions took 24 µs for each write | [Documents are compacted half as often](storage-tuning.md) | 12 µs, in a scale model |
| Apply woke its helpers for nearly every batch | They join from 400 changes, not 48 | Apply fell from about 0.7 cores to 0.5, in three alternations |
| A fifth of apply went to storing cached values | `memcpy`: g++ 12 compiles `std::ranges::copy` of a `string_view` byte by byte | Not measured alone |
| The first touch of a huge page took 7 ms, and memtables kept growing into pages that had been given back | jemalloc keeps freed memory for 2 minutes | Not measured alone. While caches first fill, apply's p99 is still up to 16 ms, and then under 4 |
| Writes fell seconds behind with two cores idle, in three runs of four | Connections go to network threads in turn. Choosing the emptiest had put several busy ones on one thread | Not seen again for longer than 10 s |

Together with the other changes from `1518e7d` to `e64f9b9`, five members of 5 cores on one quiet machine went from 193,000, 203,000 and
212,000 operations a second to 288,000, 286,000 and 270,000, with one request in flight on each connection. The commits alternated.
At a fixed 150,000, write p99 fell from 1,700-2,400 ms to about 20, but read p99 rose from 35-73 to 116-500, which was not traced.

## The third profile

It began with a control, `network_bench`, which sends the generator's schedule to a server that does nothing. One tunnel carried 40,000
requests a second with a p99 of 4 to 8 ms, and 60,000 with 287 to 418. Beside four streams of 52 MB/s, the log's size, 40,000 took 25 to 130.
So no server meets the target through one of these tunnels, and generators on machines of their own were not tried again. Most writes moved to
a generator on the leader's machine.

The hosts were busy, and a machine's speed changed by 2x within minutes. Effects below are shares of one profile each, not alternations.

| Seen | Change | Effect |
|---|---|---|
| The leader's link stopped near 170 MB/s, and followers fell 2 s behind | Messages are compressed between machines (`b79366a`) | 145 to 80 MB/s, at 13% more writes. It takes 0.2 cores of the leader. Loading ten million invoices took 158 s, against 210 and 230 |
| Each write took the sequencer's lock five times | Once: bases have their own lock, and a table of positions answers lookups (`f558ea1`). The overlay's items are chained in that table, so forgetting one costs nothing (`f2330b6`) | Chaining cut submitting from 8.8% of the network threads' time to 4.8% |
| Even so, 1.6 of six threads slept on that lock. A holder lost its core, and the sleepers then woke one by one, each waiting for a core | All wake at once (`52fe29e`) | 0.4 to 0.65 threads |
| A read that missed the cache of values asked a dozen partitioned filters: 17% of the leader's network threads | Whole filters, where the cache keeps them (`f5930f7`) | 4.9% |
| The default cache held a seventh of the invoices | It grows into free memory (`b951848`) | A read took 25 to 35 µs once it had filled, and 40 to 60 before |

In three alternations with every write crossing a tunnel, 0.2.0 reached 238,000, 221,000 and 215,000 operations a second, and `b347dc6`
267,000, 265,000 and 273,000. Both filled the leader's tunnel.

With 94% of the writes from the leader's machine and caches warm, `b951848` took the full 60,000 writes a second for 40 s, and 296,000 to 300,000 reads.
In the median two seconds, write p99 was 51 to 78 ms and read p99 7 to 762, by generator. At 240,000 they were 16 to 25 and 1 to 10. The final runs,
half an hour later, were [much worse](#ten-minutes-on-five-machines). Release 0.2.0 had held 240,000 for ten minutes on other machines, with all
writes remote and p99 of 103 to 291 and 15 to 303. It held 360,000 only multiplexed and with a 16 GB cache, with p99 of 266 to 356 and 15 to 47.

To see whether the commits in between were to blame, `70e559f` (`b951848`, formatted) and `5d82b1b` then took turns, twice, at 180,000 with cold caches.
The leader's network threads used 2.04 and 2.11 cores with the first, and 2.11 and 2.05 with the second. Followers' writes had medians of 13 to 32 ms and
13 to 29. So the two do not differ, and the machines were slower: 70 µs a write, where the good run had taken 35. Release 0.2.0 was not run in this placement.

| Compressing 8 MB of the log in pieces of 64 KB | Ratio | MB/s |
|---|--:|--:|
| LZ4 | 1.58 | 352 |
| zstd, level -1 | 1.79 | 360 |
| **zstd, level 1** | 2.17 | 244 |
| zstd, level 3 | 2.22 | 127 |

Logging updates as patches would also halve the bytes, but [each follower would read the old document](log-contents.md). Having followers
pass entries on was rejected on paper: it adds a case to every failure.

The first default for the cache (`d12274b`) gave half of the memory to the set's members on a machine. One member each of five sets would then
have run out of memory after an upgrade, so the cache now watches what is available instead.

Reads on one follower still stall for 150 to 200 ms now and then, while writes do not. That is the look of the unexplained read p99 above. In
the stalls examined, that follower's apply was behind and no network thread or disk read had slept for 50 ms. One trace caught a log sync of
100 ms, during which that member applied nothing. Slow syncs are the likely cause, but it was not shown, and the run on one machine was not repeated.

## On one faster machine

Five members of 5 cores, with 10 million invoices and a generator on 7 more, reached 279,000 and then 408,000 operations a second in a closed loop (0.3.0, 20 to 25 s
each). They held 360,000 for a minute, but not at the target's p99: writes fell up to 3 s behind twice. At 330,000, write p99 was 10 ms.

Read p99 was then 778 ms, with a median of 0.1 and apply never over 4 ms behind. The generator was using 6.3 of its 7 cores, and each of its threads has
its own schedule. So one full thread of the generator is the likely cause, here and of the unexplained read p99 above. Giving it 9 cores, and the members
23 to share, left the set behind at 360,000: one machine of 32 cores cannot show that target.

## What failed

- **A wrong guess about the network.** The backlog in the table's last row looked like stalls of the tunnel's congestion control. Echoes
  sent beside the load showed a p99 of 4 to 6 ms, while requests lay up to 131 ms in the leader's sockets. Reno in place of BBR on
  Underway's own sockets changed nothing that could be seen.
- **Napping between turns of a busy event loop**, so that requests share a wake-up. A follower's network threads took 1.50 cores without
  a nap, 1.61 with 100 µs and 1.66 with 250 µs.
- **Short time slices for network and apply threads, and `SCHED_IDLE` for compaction.** p99 moved less than it did between repeats.
  `SCHED_IDLE` also left compaction waiting for half of its time.
- **A longer rest for the leader**, 2 ms, raised the median write from about 8 ms to 11 and did little for reads.
- **Admitting a value to the cache only at its second miss** raised hits from 54% to 59% in a simulation. That would save about 4% of the
  network threads' time, so it was not built.
- **Huge pages in every arena.** jemalloc makes four arenas for each core, and a test's peak memory rose from 550 to 780 MB. The first
  guess was how long freed memory is kept, and `9aa2d24` says so wrongly. With four arenas in all it is 620 MB.
- **Pinning network threads.** On those machines threads waited for a core as long as they ran, while every core was a fifth idle.
  Pinning them, in turns of 20 s, left the write p99 above 80 ms either way.
- **Scheduling, again.** At 280,000 operations a second, variants took turns of 11 s. The table has the p99 of writes from the leader's own machine.
  Only pinning helped, and it did not help followers. It was not kept: members that share a machine would pin to the same cores.

  | Variant | Three turns, ms |
  |---|---|
  | As it is | 46; 30; 70 |
  | Nice -10 for consensus, log and apply | 97; 20; 43 |
  | Slices of 0.3 ms for them | 87; 31; 55 |
  | `SCHED_BATCH` for network threads | 53; 40; 35 |
  | Each network thread pinned | 26; 20; 53 |

  Confining the six network threads to three or four cores saved a tenth of their time on followers, and on three it raised the leader's p99.
- **Half an hour of runs measured the generators.** Each opened a connection to every member for every session, which passed the members' limit, so
  they dialled without end and lacked connections where they needed them. They also began up to a minute apart, and one that overlapped the
  next run's firms caused wrong answers there. Generators now connect before their start time, and only as they need (`ba4b821`, `c6cd6ed`).
- **[io_uring](epoll-or-io-uring.md)** gave 5%.
- **No compression in the upper levels** cut a flush's CPU by more than half, but compaction still took a core. It was not kept,
  since it writes more to the disk.
- **Wrong answers in one run**, with duplicate keys, and in the same part of the next. Members had restarted at different times, and
  the symptoms fit two generators given one `--part`: revisions raised twice. That was inferred, not proved. None recurred after a reload.
  A retry applied twice would look the same, so both were tried on one machine at `8c2bd3c`. Two generators on one part gave those
  wrong revisions within 8 s. On their own parts, through six staggered restarts of all five members, by SIGTERM and SIGKILL in turn,
  they retried 23,539 requests and got no wrong answer in 2,379,953.

## Not built

Batched fetches for a firm's latest ten: with the cache of values they are 7% of a network thread. Patches for large documents.
Applying a committed entry before this member's own log has synced it: one member's slow sync now delays its reads. Network threads that
take one another's connections, so that one which waits for a core holds up nobody.

## A control with no database

`network_bench` sends the generator's schedule to a server that does no work. Here it had the shape of row 4: 75,000 reads a second within
each follower's machine, 60,000 writes to the leader's, and 24 MB/s from there to each follower. Ranges span the machines and two runs of 20 s.

| With no database | p50 | p99 |
|---|---|---|
| Between idle machines | 1.6-2.1 | 2.6-6.6 |
| Reads, within a machine | 0.1-0.3 | **1.0-73** |
| Writes, all from other machines | 27-1,245 | **410-4,391** |
| Writes, 94% from the leader's machine: those | 0.1 | 0.8-1.0 |
| The other 6% | 1.5-2.4 | 3.6-6.1 |

So one tunnel cannot carry the target's writes, and half of these machines miss its read p99 with no database.

```sh
cmake --build build --target network_bench
build/network_bench 0.0.0.0:7100 --serve --threads 6 &
build/network_bench HOST:7100 --rate 75000 --connections 640 --request-bytes 350 --reply-bytes 3000 --seconds 20
```

## Ten minutes on five machines

Ten million invoices with inserts and deletes balanced, and default settings but for `--log-retention-mb 1024`. Commit `5d82b1b`, one run each.
Because of the tunnels, **a generator runs on each member's machine. The leader's sends 94% of the writes. Each follower's reads from its own
member and sends the rest.** Each has a fifth of the firms and takes 1 to 1.7 cores. Latency counts from when a request was due, so seconds
are a backlog. A range spans the generators.

| Offered for 10 minutes | Writes a second | Reads a second | Write p50 | Write p99 | Read p50 | Read p99 | Longest write pause |
|---|--:|--:|---|---|---|---|--:|
| 360,000 a second | 50,400 | 294,000 | 72 to 51 s | 156 to 103 s | 0.8 to 72 s | 223 to 79 s | 102 |
| 240,000 a second, on five other machines | 40,000 | 200,000 | 70-418 | 178-6,357 | 0.2-0.9 | 70-250 | 109 |

No answer was wrong, no request failed or was retried, no election happened, and the audit passed on every member. Apply lag stayed under
170 ms, and a member took at most 12.1 GiB. The slowest writes were those of the leader's own generator.

Results vary widely from hour to hour. [The journal](foreground-speed.md#the-third-profile) has 40 s at the full rate on an
earlier commit, with a write p99 of 50 to 80 in a typical two seconds.

```sh
run() { underway bench --uri URI --documents 10000000 --reuse --balance --job none --warm-up 60 --seconds 600 \
    --threads 2 --parts 5 --read-from OWN_MEMBER --start-at TIME "$@"; }
run --part 4 --sessions 3800 --rate 282000 --write-share 1           # On the leader. Each part sends a fifth of its --rate.
run --part I --sessions 1280 --rate 379500 --write-share 0.011858    # On each follower.
```

### Jobs and a killed leader

The updates change the indexed fields. Each p99 is that of the follower's generator that ran the job: before it → in its worst ten seconds.
The migrations have five million invoices, since these disks lack room for ten million beside such a side buffer.

| Job | Offered | Live; everywhere, s | Read p99 | Write p99 | Longest write pause | Largest side buffer, records |
|---|--:|---|---|---|--:|--:|
| Build | 240,000 | 15.1; 15.2 | 124 → 211 | 137 → 197 | 76 | 768,000 |
| Build | 360,000 | 19.2; 19.3 | 176 → 373 | 160 → 186 | 81 | 1,097,000 |
| Build, leader killed after 4 s | 360,000 | 11.6; 11.7 | 59 → 266 | 156 → 1,065 | 950-1,124 | 716,000 |
| Migration to format 2 | 240,000 | 152; 297 | 135 → 186 | 87 → 240 | 110 | 5,169,000 |
| Migration to format 2 | 360,000 | 122; 325 | 240 → 2,326 | 158 → 227 | 110 | 6,561,000 |

Every job ended, and no answer was wrong. Apply lag stayed under 160 ms, and under 400 with the kill. The ratios flatter the jobs, since the
set was already near or past its limit. At 240,000, the leader's own generator fell up to 1.1 s behind in the build and 3.3 s in the migration. At
360,000 it was behind before each job began, and the set took about 46,000 writes a second through the build and 47,000 through the migration.

The killed leader's process was gone after 1.6 s and was started again at once. It served reads 3.2 s after the kill, and resumed its build at
31%. No request failed, there was no other election, and the audit passed. Its generator's writes then had to cross a tunnel, and fell 16 s behind.

## Why those runs missed the target

Cores used over the 10 minutes with 360,000 operations a second offered:

| | Leader | Followers |
|---|--:|--:|
| Network threads: reading, evaluating and answering requests | 2.4 | 2.0-2.6 |
| Apply | 0.6 | 0.4-0.6 |
| Flushes and compaction | 0.8 | 0.7-0.8 |
| Log, consensus and compressing entries | 0.5 | 0.2 |
| The generator | 1.0 | 1.6-1.7 |
| The tunnel and the rest | 1.4 | 0.7-0.9 |
| Idle | 1.3 | 1.3-2.4 |
| *Network threads that were ready, and waiting for a core* | 2.7 | 0.9-1.7 |

- **The leader's network threads wait for a core longer than they run**, though cores are idle. They also sleep on the sequencer's lock
  for 15% of the time, when its holder has lost its core. Only pinning them helped, which is unsafe where members share a machine.
- **A write costs them 47 µs.** Sending and receiving take 38% of that, reading the old document 11%, and the rest of evaluating and sequencing 22%.
- **A backlog probably feeds itself.** Once a reply takes over 40 ms, TCP acknowledges requests separately. Receiving took 16% of the time in a
  backlog, and 7% in a shorter one.
- **A read costs 27 to 37 µs.** Sending and receiving take 39% of that, the index scan of a firm's latest ten 17%, and fetching documents 15%.
- **The tail is mostly not the network's.** In a backlog, requests that do no work had a p99 of 3 to 7 ms within these machines, and 23 to 42
  through the leader's tunnel. Ours wait in their sockets for a network thread.
- **A follower's read waits for the newest write that its client has seen**, so it inherits the tails of the leader's link, of its own log
  sync and of apply.

## Five machines after the redesign

Five machines of 8 cores with 4 million invoices, at `b2333de`, one run of each kind. Generators were placed as [before](#ten-minutes-on-five-machines): the leader's sends 94% of the writes, and each
follower's reads from its own member. No answer was wrong, no request failed, and the audits passed on every member.

The rate rose in steps of 18 s. Cells give the p99 of the median second in ms, and a range spans the generators. The control is `network_bench` in the same placement for 6 s, beside four streams of the log's size.

| Operations a second | Read p99 | Write p99 | With no database: reads | Writes |
|--:|---|---|---|---|
| 90,000 | 0.8-4.8 | 11-16 | | |
| 120,000 | 1.0-5.4 | 13-17 | | |
| 150,000 | 2.3-9.7 | 17-27 | | |
| 180,000 | 3.3-14 | 23-31 | 1.2-6.1 | 1.7-6.9 |
| 210,000 | 9.1-13 | 44-58 | | |
| 240,000 | 8.1-21 | 62-68 | 0.5-15 | 3.0-8.5 |
| 300,000 | 15-64 | 72-180 | | |
| 360,000 | Not tried | | 2.0-44 | 5.4-7.7 |

Every step was served in full. The goal's p99, 5 ms for reads and 20 for writes, is about reached at 120,000. The control misses it for reads on one machine at 180,000 and on three at 360,000, so these machines
cannot show the goal. But the write p99 above 180,000 is Underway's or the generator's, not the network's. At 240,000 it was 178 to 6,357 ms before the redesign, on other machines and over ten minutes.

**Ten minutes at 150,000.** Write p99 was 24 ms from the leader's machine and 27 to 40 from the others, and the longest pause in writes was 84 ms. Read p99 was 2.7, 6.5, 7.6 and 60 on the four followers. The last had
4.5 in its median second and 287 in its worst ten, which was not traced.

**Builds.** Each run had four, 25 s apart, and the leader was killed 0.6 s into the last and started again at once. The second run spread reads and writes evenly over the five generators, so that a new leader changes
nothing about the placement. With no database that placement has a write p99 of 11 to 13 ms through the tunnels, at 120,000.

| | 150,000, writes from the leader's machine | 90,000, spread evenly |
|---|---|---|
| Live after, s | 2.2; 1.4; 1.6 | 1.4; 1.5; 1.6 |
| Write p99 in a usual second, ms | About 20 | About 35 |
| In a build's worst second | 50-53; 36-43; 61-64 | 56-62; 102-113; 45-60 |
| Read p99 in a usual second | 2-6 | 2-4, and 11 on the leader |
| In a build's worst second | 3-22; 5-38; 10-20 | 5-26; 3-44; 3-20 |
| Longest write pause in the 8 s from a build's start | 42; 58; 55 | 60; 84; 55 |
| With the leader killed: live after, s | 1.8 | 3.2 |
| Writes resumed after, s | 0.87-0.95 | 0.87-0.99 |
| p99 afterwards | Not normal in 30 s | Normal after 23 s |

So builds end at this rate, but their p99 is 1.3 to 3 times normal for writes. Seconds without a build reach 50 to 90 ms too, about once in ten.

Neither kill meets the goal of a normal p99 in 10 s. In the first run nearly all writes then crossed one tunnel: they were 2 to 3 s late at first, caught up after 22 s, and stayed near 95 ms. In the second, the backlog was gone
after 4 s. Then write p99 rose to about 300 ms every other second for 16 s, and reads on every member stalled with it. That was not traced.
