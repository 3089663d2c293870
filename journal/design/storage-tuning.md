# Tuning the store

All figures are from `storage_bench`. Unless noted, the variants ran side by side, once, on a 32-core virtual machine with a load
average of 20 to 60, so they give CPU time, and differences under about 20% are noise.

## Reads

The first profile showed no single hot spot in a point read: a bloom filter, two index blocks and a data block, each a cache lookup
and a binary search. Ten of those made a firm's latest ten cost 57 µs.

| Two million invoices, 512 MB of cache, µs | Skewed `_id` | Latest ten | Any `_id` | Kept |
|---|---|---|---|---|
| LRU block cache of half that size | 10.9 | 57 | 14.1 | |
| With a cache of the latest values | 8.5 | 28 | 12.7 | Yes, `d7fab5b` |
| And the lock-free block cache | 9.1 | 20 | 14.0 | Yes |
| And 4 KB blocks | 6.9 | 18 | 14.7 | No: a bulk scan went from 0.67 to 0.97 µs a document, and builds are scans |
| And no compression | 7.4 | 18 | 12.2 | No: 35% more disk |
| Lock-free cache, with whole indexes and filters held in memory | 7.0 | 17 | 10.1 | No: by estimate 8 GB at 2 TB |

RocksDB's own row cache sits below the memtable and is keyed by table file, so it misses what was just written and empties at each
compaction. It was not tried.

After deleting the oldest tenth of a million documents, finding the first one stepped over their tombstones for 65 ms. Compacting
any file with a long run of them made it 2 µs, with no change in the bytes that the mixed load writes (`db1ef59`). At 50 million documents
that [rewrote 1.9 GB for every 5 MB flushed](../runs/scale-runs.md), so the run that counts as long now grows with the family.

## Writes

RocksDB's skip list took about half of apply's CPU, nearly all in cache misses.

| Option | Result |
|---|---|
| Transparent huge pages | 41 to 36 µs a write |
| A B+ tree with eight bytes of each key in its nodes (`d7d27da`) | 29 to 21 µs in batches of 16, and 37 to 24 µs in batches of 256; 51,000 to 80,000 writes a second on one thread. Kept |
| Prefetching the keys that tie in a node | Slower: the ties are many, and few are compared |
| Taking its nodes from the memtable's arena | No change beyond noise. Kept, as it is less code |
| Base levels of 64 MB for indexes and 2 GB for documents | 57% more bytes written, and slower index scans |

The tree is our own code where a library call would be better, and RocksDB's interface for it needs two workarounds
(`src/store/memtable.cc`). It stays because every member pays this cost for every write.

## Compacting documents

With ten million invoices, flushes and compactions were the largest cost of a write. Updates fall everywhere, so each compaction of level 0
rewrites the whole level below, and that level was a tenth of level 0's size: a step that did nothing but copy.

The trials used a 1:16 model: 625,000 invoices, with memtables, levels and tables a sixteenth of their size, under the load generator's
balanced writes. Each figure covers a million writes. Sizes are given at full scale.

| Tables in level 0 | Base level | Otherwise | Bytes written for each write | CPU, µs |
|---|---|---|---|---|
| 6 | 512 MB | | 3,709; 3,474; 3,641 | 24.3; 19.8; 28.0 |
| **12** | **2 GB** | Kept, `4e21a93` | 1,734; 1,571; 1,510 | 12.2; 10.0; 13.0 |
| 6 | 1 GB | | 2,616 | 20.9 |
| 12 | 1 GB | | 2,237 | 19.2 |
| 18 | 2 GB | | 1,257 | 11.4 |
| 6 | 1 GB | Only the last level compressed | 3,057 | 16.6 |
| 12 | 2 GB | The same, and levels 5x apart | 2,219 | 11.6 |

The first two rows ran side by side, three times. The price is space, 600 to 830 MB against 520 to 530 in the model, and up to six more
filters for a read that misses the cache of values. Eighteen tables would gain little for more of both. Indexes keep six: they have no
filters, so each table costs every scan a seek.

## Small flushes

A job's checkpoints flush every two seconds, and RocksDB rewrote the level below for every four flushes. On a disk capped at 2 MiB/s,
5.7 MB of flushes caused 157 MB of compaction. The store now merges small tables of level 0 among themselves first, up to the
geometric mean of a flush and that level.

| 150,000 invoices, a barrier every 512 writes | CPU for each write | Bytes written for each |
|---|---|---|
| Before: level 0 is compacted at four tables | 464 µs | 62,100 |
| At six tables | 347 µs | 42,900 |
| At six, merging small ones | 121 µs | 14,200 |

Without barriers nothing changed beyond noise (34 and 32 µs). The cost is still several times the usual, so a longer interval between
checkpoints, or merging in tiers, would gain more. Allowing 16 tables in level 0 was not tried: each costs every index scan a seek.

The first measurement of this was wrong. It left 200 ms between barriers, so compaction never caught up, and the bytes written showed
only how much CPU it got. The benchmark now waits for compaction after each barrier.

## Format 2's encoding

| Five million invoices, 1 GB of cache | Disk, bytes each | Write, µs | Skewed `_id`, µs | Cold firm's total, µs of CPU |
|---|---|---|---|---|
| Format 1 | 806 | 44 | 10 | 456,000 |
| Format 2, LZ4, 16 KB blocks | 766 | 55 | 16 | 15,000 |
| Format 2, LZ4, 8 KB blocks | 796 | 55 | 15 | 9,500 |
| Format 2, zstd in the last level, 16 KB blocks | 568 | 59 | 24 | 8,000 |

Clustering gives the whole gain. zstd saves a quarter of the disk but adds half to reads by `_id`, which are most of the traffic,
so format 2 uses LZ4 and 8 KB blocks. Documents stay plain BSON, which queries read in place. The compression is not part of the
format, so a later release can change it without a migration.

## Flushes among thousands of tables

At 4,000 tables a flush paused writes. The guess was RocksDB's new list of tables. A profile of `tables_bench` showed that most of it was
ours: `CompactFiles`, which merges small tables, first copies the description of every table in the family, under the lock that each step
needs for its snapshot. A family of over 500 tables now merges none. Its flushes are small only during a job's drain at light load.

| Longest write during 20 flushes, ms | Three alternating runs |
|---|---|
| 4,000 tables, merging small ones | 10.9; 12.4; 10.8 |
| 4,000 tables, merging none | 4.5; 4.0; 4.5 |
| 100 tables | 1.2; 1.2; 1.2 |

These ran in memory and at real-time priority, on a busy 32-core EPYC machine. What remains is RocksDB building and checking its new list.

Not built: steps without that lock. A reader needs no registered snapshot until a later flush drops its versions, but RocksDB can register
one only for the present, so a cursor that outlived a flush would read wrongly.

## The store alone, on 0.1.0

These figures are for one member's store and apply, without network, log or queries. They were taken on release 0.1.0; a batch
of under 400 changes now stays on one thread.

```sh
make programs && cmake --build build --target storage_bench
TMPDIR=/a/disk build/storage_bench --documents 2000000 --cache-mb 2048 --batches 16 128 512 2048 --threads 8
```

The benchmark loads 1 KB invoices with two indexes. Half of its writes are inserts and half change an indexed field, each with a
session record. CPU time includes flushes and compactions. Half of the skewed picks fall on the newest 6% of the invoices.

### Data that fits in memory

The command above, on an 8-core AMD EPYC virtual machine, one run for each column. The machine's speed drifts by up to 2x, and was
lower during the first.

| | 4 threads | 8 threads |
|---|---|---|
| Writes a second in batches of 16 | 48,000 | 97,000 |
| In batches of 128 | 95,000 | 149,000 |
| In batches of 512 | 131,000 | 253,000 |
| In batches of 2,048 | 152,000 | 265,000 |
| CPU for each write | 45 to 55 µs | 24 to 45 µs |
| Read by a skewed `_id` | 9.3 µs | 5.5 µs |
| A firm's latest ten | 30 µs | 12 µs |
| Bulk scan, for each document | 1.3 µs | 0.7 µs |

A batch is whatever has committed since the last one, so batches grow as apply falls behind. The benchmark spreads a batch over threads
from 48 writes, and a member only from 400.

### Format 2, on data larger than memory

Ten million invoices (8 GB on disk) with `--cache-mb 340 --threads 1`, on two virtual machines of one core and 4 GiB, one run each.
Cold means that the store was reopened and the kernel's cache emptied. The firms have about 15,000 invoices each.

| | Format 1 | Format 2 |
|---|---|---|
| A firm's total, cold: time | About 2.5 s | 19 ms |
| CPU | 1,830 ms | 16 ms |
| Read from the disk | 148 MB | 6 MB |
| Read by `_id`, cold: time | 276 µs | 383 µs |
| Read from the disk | 25 KB | 39 KB |
| Disk for each document, with its indexes | 767 B | 779 B |

Format 2 reads one range where format 1 reads a block for each invoice. It pays with a second lookup for each read by `_id`, and one
more entry for each insert. Side by side on one machine, with five million invoices, that cost:

| | Format 1 | Format 2 |
|---|---|---|
| CPU for a read by a skewed `_id` | 10 µs | 15 µs |
| CPU for each write | 44 µs | 55 µs |
| Bytes written for each write | 1,800 | 3,200 |

## Members that flush at different times

Members apply the same entries, so all five flush at the same position and compact together. A commit needs only three of them, so spreading those moments
might have hidden them from writes. As a switch on `5469101`, which was not landed, five members flushed at 100%, 91%, 82%, 73% and 64% of the usual size.

They had 3 cores each and shared one disk, with 3 million invoices and no job. Each cell is one minute on a fresh set, and the two kinds ran in turn.

| Write p99; longest pause, ms | 75,000 operations a second | 90,000 | 90,000 |
|---|---|---|---|
| Together | 9.3; 32 | 13; 36 | 7.5; 14 |
| At different times | 10; 12 | 295; 216 | 12; 67 |

It gained nothing, and had the two longest pauses, whose cause was not traced. On one disk, any member's flush delays every member's log. It was not tried with a disk for each member.
