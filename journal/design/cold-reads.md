# Reading a document that is not in memory

## The problem

A network thread may not wait for the disk. Its read was refused, an exception unwound the request, and a pool ran it again. With a twentieth of the data in
memory, a read by `_id` cost ten times a cached one. The guess was that the pool's switches were the cost. A profile of `tools/cold.py read` said otherwise:

| Part | Share |
|---|--:|
| Unwinding | About 15% |
| RocksDB's lookup that is refused | 10% |
| The same lookup again, with the block's decompression | 16% |
| The kernel's reads | 22% |
| Sending the reply | 8% |
| Waking and switching threads | About 5% |

## Options

| Option | Outcome |
|---|---|
| Park the request on io_uring, and run it again on its own thread | Not built. It keeps the unwinding and both lookups, and saves only the last row |
| Run each request on a fiber | Not built. RocksDB and the request path keep state for each thread |
| Wait in place on many network threads | An earlier trial: 117 to 73 µs, but hot requests then wait behind cold ones |
| **Fetch first** | Kept |

Before a find, update, delete or `findAndModify` by `_id` runs, the pool reads its document into the cache of values. The request then runs once, in the usual way. No
answer depends on the fetch, so it needs no snapshot, and an error in it is left for the request to meet.

A store that fits in the kernel's cache must not pay for that trip. So each refused read earns its thread 24 early fetches, and when they are used up the next
miss tests the guess again. A warm member pays one test of a counter.

A query that has moved to the pool starts the reads of its next 32 documents together, by lookups that are refused. A full block cache keeps one in sixteen of the
documents' data blocks, so that they do not push out indexes and filters. The indexes of documents' tables now share prefixes between keys.

## Measured

One member of 6 cores, 12 million invoices and `--cache-mb 600`, on a busy 2.1 GHz Xeon with a shared disk. Each pair is one run of each, in turn, of about ten seconds.
The first two rows also include the cheaper flushes and the compressed log.

| | Before | After |
|---|---|---|
| Reads by `_id`: a second; µs each | 23,500; 140 | 43,200; 98 |
| Mixed writes | 20,300; 169 | 29,800; 141 |
| Mixed writes with a unique index, without and with its filter | 12,800; 210 | 24,800; 123 |

What is left of a read is the kernel's path through its cache (23%), RocksDB's lookup (24%), switches (12%) and the reply (10%).

## Our own lookup, and batches

A profile of mixed writes on the cold member then gave, of 104 µs: the pool's reads 40, network threads 35, apply 6.6, RocksDB's own compactions and small tables 5.2, the log 4.3, flushes 4.3
and the documents' compactions 3.8. So the read was still the largest part of a write.

The guess was that io_uring would make it cheap. One thread read 5.9 KB at random from the member's tables, for up to 0.7 s in each way. Cells are µs of processor time for a read.

| Reads together | 1 | 8 | 32 |
|---|--:|--:|--:|
| Start them all, then `pread` each | 19.0 | 8.9 | 7.9 |
| io_uring, through the kernel's cache | 20.2 | 9.5 | 9.5 |
| io_uring, direct | 15.7 | 4.6 | 4.6 |
| Linux's older asynchronous reads, direct | 13.6 | 4.8 | 4.5 |

**The gain is in the batch, and not in the ring.** Direct reads would save 4 µs more, but a member leaves most of its memory to the kernel's cache. So the pool now takes up to 16
fetches at once (`command/fetch_queue.h`). With no limit on those under way, 512 sessions overran the kernel's queue of 256, and threads slept for a place in it: 0.77 switches a read, against 0.41 with a limit of 160.

Lookups no longer go through RocksDB (`engine/family_lookup.h`). They keep a pinned list of memtables and tables, and direct pointers to the parts of indexes and filters. Those stay in memory, up to
three quarters of the block cache. A refused read returns instead of throwing, and the lookup later goes on from that table. Young tables have filters of 16 bits a key.

Each cell is a second, and µs each, in one run of 6 to 8 s. The sides took turns. The second also has that day's work on requests, and the lookup and the batches were not timed apart.

| | Before (`f25e027`) | After (`71a391a`) |
|---|---|---|
| Reads by `_id` | 56,800; 83 (and 65,600; 61 in an earlier run) | 77,700; 46 (and 63,100; 55 in an earlier run) |
| The generator's reads | 102,500; 54 | 93,200; 41 |
| The same from the kernel's cache | 187,300; 27 | 240,800; 21 |
| Mixed writes, twice | 55,600; 85 and 55,700; 86 | **45,300**; 70 and **41,900**; 79 |
| The same from the kernel's cache | 68,000; 61 | **62,100**; 55 |
| Hot reads' p99 alone and beside cold ones, ms, twice | 0.13, 0.19 and 1.5, 4.2 | 0.94, 1.25 and 1.1, 2.9 |

Longer runs of writes, not in turn, gave 42,200 at 104 µs before and 51,400 at 84 with the lookup alone. **The goals of 40 µs and 80,000 writes are missed.**

**Writes got cheaper, but were slower in all three short pairs.** Cores were idle, and the log compressed more, so its syncs were slower. In the two cold runs the host also took 3.5 and 1.1 cores away, and others
used the disk. But a sync may also wait behind 160 reads where it used to wait behind 96. That guess was wrong.
[On a quiet machine](../runs/cold-data-runs.md#the-slower-writes-that-were-not) writes were half as fast again as before, in three turns of three, and the limit made no difference.

An LZ4 decoder that copies fixed lengths instead of branching lost: 2.7 µs for a block of invoices against the library's 2.2, and twice the time on indexes. It was never committed.

## A filter for unique keys

An entry's key ends in its document's key, so RocksDB's filters cannot answer for the index key alone. A prefix extractor would need each index's definition, and one that
changed its mind would hide a duplicate. The filters are table properties instead: a table that has none is read, so a missing filter costs only time. They took the
bytes read for each write from 8,000 to 4,900, which is what it reads with no unique index, and they are 4% of a unique build's processor time.

## What came next

The pool no longer fetches documents: see [direct reads](direct-reads.md).
