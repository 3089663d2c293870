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

## A filter for unique keys

An entry's key ends in its document's key, so RocksDB's filters cannot answer for the index key alone. A prefix extractor would need each index's definition, and one that
changed its mind would hide a duplicate. The filters are table properties instead: a table that has none is read, so a missing filter costs only time. They took the
bytes read for each write from 8,000 to 4,900, which is what it reads with no unique index, and they are 4% of a unique build's processor time.
