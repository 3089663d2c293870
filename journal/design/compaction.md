# Compacting documents

## The problem

A model of 2 TB wrote 10.3 KB for each write, 7.1 of it in compactions, and had 18,500 tables. Every flush and compaction holds up apply for a time that
grows with that number. A compaction had one thread, and a third of its time was LZ4's search.

## Shapes

`compaction_bench` shrinks documents, memtables and tables alike, and runs the load generator's writes on RocksDB. Bytes are those of flushes and compactions for each
write, at full scale. Each row is one run, in its last rounds; counts do not depend on the machine. Rows marked * were cut off at 200 s, before they had settled, and are too low. This model runs longer than the first one, and its tiny tables have more overhead.

| 1.2 billion documents of 1,670 bytes, half inserts | Bytes | Times the live size | Tables |
|---|--:|--:|--:|
| RocksDB's levels, 10 times apart, as in 0.5.2 | 10,500 to 11,200 | 1.12 | 11,000 |
| Levels 4 times apart * | 7,700 | 1.13 | 5,900, and rising |
| Levels, with tables of 1 GB | 13,500 to 15,600 | 1.11 | 2,500 |
| Universal compaction, incremental * | Did not finish a round | | |
| Documents in blob files * | 3,000 | 1.44, and rising | 1,500 |
| Changes as merge operands * | 2,400 | 1.03 | 12,800, and rising |
| Our own picker, merging a run with the next whenever that is small enough (`ec33990`) | 9,000 to 9,300 | 1.14 | 2,300 |
| **The same, carrying runs down as a counter does** (`d99ebee`; a model twice as large) | 8,300 to 9,100 | 1.22 | 2,900 |

| 12 million of 1,000 bytes, as many deletes as inserts | Bytes | Times the live size | Tables read for a document |
|---|--:|--:|--:|
| RocksDB's levels | 2,010 | 1.20 | 1.05 |
| Levels 4 times apart | 1,770 | 1.42 | 1.05 |
| A base level of 4 GB | 2,120 | 1.48 | 1.05 |
| Changes as merge operands | 570 | 1.08 | 1.52 |
| **Our own picker** | 1,580 | 1.31 | 1.05 |

Larger tables alone double the bytes, so RocksDB's picker cannot have both few tables and few bytes. Ours (`engine/compaction_picker.h`) cuts every run at the
boundaries of the last level's tables, puts a new run on a free level, merges several levels at once, and merges into the last level only the range with the most
above it. Much of its gain is bought with space: with the 11% of old versions that levels keep, a simulation of it did no better than they do at 12 million. It
falls back to a tenth when the disk is short.

At 4 million invoices it merges level 0 with everything, and writes 1,150 bytes where levels wrote 930. The store is then 1.4 times its live size and not 1.7, and has
one run beneath level 0, so a build reads fewer rows. That was chosen for the build.

**More levels are the cheapest next gain.** In a simulation of the picker at 1.2 billion (`tests/unit/engine/model_levels.h`), fourteen levels rewrote 3.0 documents for each
write, where seven rewrote 5.9, with 6,900 tables. Release 0.5.2 could not open such a store, so it must wait for a set version, and the last level must be moved.

**Only the two that take documents out of compactions reach 4 KB with the log**, and neither was built beyond the model. RocksDB's blob files freed nothing in
these runs, with their collector on or off, so their figure leaves out a debt; and column files are made from the documents that a compaction passes. Changes
as operands write the least by far, and would halve the log too. They cost half a disk read more for each cold read, and every scan of columns would have to
apply them.

## Piles in level 0

[A profile of cold writes](cold-reads.md#our-own-lookup-and-batches) spoke against operands, and they were not built. Flushes and compactions of documents were 8 µs of 104, and reading
the document 40. Half a read more would cost over twice what they could save, and builds would be slower too.

The other ways were tried in a simulation of the picker (`model_levels.h` with 2 million records for 1.2 billion, half inserts). Bytes are for each write, with flushes, in one run each.
Rows marked * count a table that only moves as free, which it is not: RocksDB rewrites a table that has nothing beneath it once more, to clear its sequence numbers.

| | Bytes | Tables | Runs that span a key | Outcome |
|---|--:|--:|--:|---|
| 7 levels and 512 ranges, as before * | 10,300 | 5,400 | 9.7 | |
| 14 levels * | 6,700 | 7,000 | 12.7 | See below |
| 22 levels, ten of them kept for new runs, with new keys cut apart * | 4,700 | 5,500 | 15.8 | See below |
| Memtables four times as large, 256 ranges * | 7,100 | 3,100 | 9.8 | A restart would replay more than its 384 MB |
| 256 ranges | 9,400 | 3,000 | 9.7 | Kept |
| **That, with piles** (`71a391a`) | 7,600 | 3,100 | 10.8 | Kept |
| That, with new keys cut apart | 7,300 | 3,200 | 10.9 | Too little for another rule |

A pile is a table of level 0 that is merged from several flushes. Six of them raise the stack of runs with no change of format. They begin once the family is 32 times its level 0, and 16 GB. [A running member has made them](../runs/cold-data-runs.md#piles-on-a-running-member).
On RocksDB, `compaction_bench --turnover 1.5` gave 5,100, 6,600, 6,800, 7,300 and 7,800 bytes in its five rounds, with 1,900 tables. It had not settled, and the earlier picker was not run beside it. **The goal of 4 KB is missed.**

More levels are still the best lead. They were left since RocksDB puts an ingested table in the deepest level, which 0.5.2 could not open in a copy, and since an existing last level can be moved only by rewriting it.
None of the losers was committed.

## Indexes

Under 4 million invoices, three of an index's four whole rewrites in 100 s were set off by a run of tombstones: the largest firm's oldest entries. They took 12.8 of 16.9 s. The run that counts as long
grew with a family's bytes, but an index costs by its keys, about 1.1 µs each. It must now also be a sixteenth of the keys, since cursors jump over known gaps anyway. The gain was not measured.

Debian's RocksDB has its sync points compiled in, so it appears to be a debug build. What a release build would save was not tried.

## Wrong guesses

- More waiting space would pay in proportion. From 25% to 60% it saved 7%: the first merge of level 0 costs as much whatever follows.
- More levels would help at any size. At 50 million documents, sixteen did no better than seven.
- A large merge can go ahead a level at a time, so that level 0 need not wait for it. That rewrote 23% more, so it gets several threads instead.
- Small merges into the last level are as good as large ones. Limited to 8 ranges, they rewrote 15% more, at their edges.

## Compression

Nanoseconds for each byte and the share that is left, for blocks of eight invoices, on a busy 2.1 GHz Xeon:

| | ns | Size |
|---|--:|--:|
| LZ4 | 3.9 | 0.71 |
| **LZ4's format, matched by fields** | 1.05 | 0.73 |
| That, and then Huffman codes | 4.0 | 0.58 |
| zstd at level 1 | 8.7 | 0.50 |

Members are short of cores before they are short of bandwidth, so tables take the cheapest. This RocksDB accepts no compressor, so the linker redirects its call.

The log uses zstd, but that costs as much as applying the entry. So it compresses only for as long as syncs have taken beyond 1 ms and 5 ns a byte. On a
shared disk that took the log from 1,490 bytes a write to 850; in memory it never runs. Limits on the log count bytes before
compression, since they stand for time and work. The history renames a segment that is already dense.

## Five members on one disk

`tools/peak.py hold --rate 240000 --hold-seconds 40 --cores 4 --documents 4000000 --scratch /var/tmp` ran on a quiet 32-core EPYC, with 0.5.2 and `e050543` in turn. The
second has other changes too, and keeps history.

| | 0.5.2 | `e050543` |
|---|---|---|
| Written by all five, MB/s | 462; 496; 499 | 447; 467; 476 |
| Write p99, ms | 422; 389; 1,442 | 680; 248; 244 |
| Longest pause in writes, ms | 204; 140; 437 | 167; 54; 93 |
| Read p99, ms | 10; 4.9; 5.2 | 13; 29; 6.7 |
| The median member's cores for flushes | 0.24; 0.19; 0.18 | 0.16; 0.15; 0.15 |
| For the log | 0.08; 0.07; 0.07 | 0.23; 0.21; 0.21 |
| For apply, with its helpers | 0.32; 0.31; 0.30 | 0.33; 0.31; 0.31 |

**The goal of 20 ms is missed.** The disk is as full as before. The likely reason is that whole merges and the history spend what the log saves, but the bytes were not counted
apart. Read p99 is worse, and that was not traced.

## What remains

- Indexes still have RocksDB's levels. Before the change above, one of 12 million entries was rewritten whole for every six flushes, which took 10 µs a write, against 6 for the documents' compactions and 4
  for flushes (one run of 70 s). That run wrote 2,170 bytes a write, 820 of them log, and was too short for a steady state.
- A write still waits for the sync ahead of it and then for its own. Two syncs in flight were not tried.
