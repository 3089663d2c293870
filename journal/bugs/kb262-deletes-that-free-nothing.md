# KB262: on a nearly full disk, deleting every other document freed nothing

**Found by** an independent, model-run check of the fixes to the store.

**How it showed.** A member had 300 MB of documents and 100 MiB free. Half of the documents were deleted, and inserts stayed refused.

**Cause.** The deletes span all tables, so the [compaction that frees them](kb181-deletes-free-no-space.md) took all tables at once. It frees its inputs only at its end, and the 150 MB
that it writes did not fit. It was given up each time.

**Fix** (`src/engine/tombstone_sweeper.cc`). After such a failure the family is swept in pieces. Level 0 goes down one table at a time, oldest first. A table that overlaps
several below it is first cut where those begin, and each piece is compacted with a single table. The new tables take at most a quarter of the free room, so they
can be rewritten in turn. If a piece does not fit either, the two ways take turns, since further deletes can make the whole fit.

| Order of the ids, document, `--cache-mb` | Inserts taken again before | After |
|---|---|--:|
| Rising, 10 KB, 128 | 12 s | 5 s |
| Rising, 10 KB, 1024 | Not in 60 s | 4 s |
| Random, 10 KB, 128 | Not in 60 s | 2 s |
| Random, 1 KB, 32 | Not in 60 s | 8 s |

Each is one run of a set of one, on a disk whose reported free space was a fixed size less the member's files.

A table is rewritten whole, so the disk needs room for one. Another program could take that room, until the [ledger's reserve](../design/disk-ledger.md) kept it.

**Test.** `LittleRoomTest` in `tests/unit/store/free_deleted_test.cc`.

**Cost.** Only on a nearly full disk, after a compaction did not fit: each table of level 0 can cause a rewrite of the level below, and the tables are smaller.
