# Making requests cheap

The target is 60,000 writes and 300,000 reads a second on five 8-core members. [Performance](../docs/performance.md) has the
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
Applying a committed entry before this member's own log has synced it: one member's slow sync now delays its reads. A sequencer that
writers need not wait for, which the final runs showed to be the next limit.
