# Levels, indexes and tombstones

**Decision.** Documents get 14 levels. Indexes keep RocksDB's own. The tombstones that readers step over pay for a compaction of their range. All checks here are model-run.

## More levels for documents

`patches/storage-designs/write_model_0.7.cc.txt` is [the earlier model](overlays.md#six-designs-by-the-model), with the picker's own weights for overlays and 25 GB for their blocks. These are the bytes that
the tables of documents write for each write, with 1.2 billion documents of 1,670 bytes. Pairs are half inserts / 90% updates.

| | Format 1 | Format 2 |
|---|--:|--:|
| 0.6.1 | 6,670 / 8,200 | 8,980 / 8,530 |
| Overlays | 2,910 / 1,380 | 5,390 / 2,410 |
| And [dense blocks](dense-blocks.md) | 1,760 / 900 | 3,140 / 1,380 |
| And 14 levels | 1,760 / 890 | 2,660 / 1,340 |
| That, with the earlier model's log of 1,000 / 390 | **2,760 / 1,280** | 3,660 / 1,730 |

The targets were 3,000 / 1,400, in format 1. The model leaves out indexes, and column files, which added 17% to a store of such documents. With columns the figures would be about 3,060 / 1,430.

**More levels help only scattered inserts,** by 15%, and a lookup then passes 12.6 filters instead of 10.5. RocksDB fixes their number when it opens a store, and puts an ingested table in the deepest. A member of 0.6.1
could not open a copy with such a table. So a store gets them at its first start after set version 9, and **a new set has seven until its members restart.** Rewriting each copy's manifest for older members would avoid that wait. It would need
our own reader of manifests, and a compaction whenever more than six levels are in use, so it was not built.

The old last level is moved, and not rewritten. RocksDB does that only at the end of a manual compaction, so the start asks for one of a single key that no other level holds.

## Indexes

An entry takes about 15 bytes, and ten indexes have about 15 entries for an invoice. `compaction_bench --scattered --document-bytes 15 --compressed-share 1 --flush-mb 30 --records 1000000 --turnover 0.5 --update-share 0.25`
gave these in its last two rounds, in one run each: the bytes for each entry, and the runs that a seek must look into.

| | 12 billion entries | 500 million |
|---|---|---|
| **RocksDB's levels, 10 times apart** | 250; 6.0 | 130; 5.2 |
| The same, 5 times apart | 220; 6.9 | 120; 5.2 |
| Our picker with 4 levels | 440; 8.8 | |
| With 7 | 130; 10.6 | |
| With 14 | 105; 13.6 | 73; 11.7 |

Our picker would halve what indexes write, and double the runs. A lookup of a document passes a run by its filter, but a seek in an index reads a block of each, and most of those would not be in memory.
Index reads are as common as writes, and someone waits for them. So the levels stay. That judgement rests on the counts alone: no member ran with our picker on its indexes.

**The cost remains.** By this model, ten indexes write 3.7 KB for each insert at 2 TB, which is as much as its document does. In a small store, half inserts with ObjectIds took 110 µs and 2,970 bytes
for each write with one index, and 146 µs and 4,470 bytes with ten. The next step is a filter on each index's first field, which would let most seeks pass young runs, and then our picker.

## Tombstones

Two loads grew slower and stayed so. A count over entries that keep moving steps over the tombstones between live ones, which no gap covers. And only 16 gaps were kept, so a hundred queues pushed out each other's.

| Option | Outcome |
|---|---|
| Deletes that cancel their put at the first flush (`SingleDelete`) | Undefined if an entry is put twice, which drains and repeated ingests do |
| A count of tombstones for each table | It exists. It cannot know which are read, and misses those in memory |
| **Any number of gaps,** in an ordered map of 8 MiB at most | Kept, for queues. A gap splits only four times, since each piece costs a scan a seek |
| **Compact a range once readers have stepped over as many tombstones there as its compaction reads entries** | Kept. It then costs at most a few times what readers have lost already |

The compaction takes a barrier first, and goes a level at a time, cut at the range's ends: RocksDB's own compaction of a range would flush in the middle of a step. It rests while a job runs or the disk is short.

With 400,000 jobs deleted from 100 queues, polls were over twice as slow as in a fresh collection, and now are not. With a firm's 2,000 invoices changing 1,000 times a second, among 200,000 with ten indexes, a count took:

| ms, median; one run each, side by side | Quiet | After 28 s | 58 s | 89 s | 20 s after the last write |
|---|--:|--:|--:|--:|--:|
| Before | 0.5 | 8.1 | 18 | 26 | 18 |
| Now | 0.5 | 6.9 | 14 | 8.4 | 0.8 |

That script counts for only a second at each point, so it takes long to pay for a compaction. **A rare reader stays slow,** and a busy one sees its cost rise and fall.
