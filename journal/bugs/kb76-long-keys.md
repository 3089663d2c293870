# KB76: long keys that began alike took all memory, again at each start

**Found by** an independent, model-run check of the limits.

**How it showed.** 45,000 `_id`s of 8 KB with a common beginning, or 13 documents with compound index keys of 4.3 MB, took all three members
past 3 GiB.

**Cause.** A table's index has a separator for each block, as long as what its neighbours share. RocksDB builds it in memory, several times
over, and ends a table by its file's size, which such keys hardly raise. Blocks ran on only in index families, and by raw size, so not
for keys of megabytes. The top of every index was pinned in the cache, past its capacity.

**Fix.** None of it changes the format.

- Blocks run on in every family, by their encoded size and in proportion to the shared prefix.
- A compaction ends a table once its long separators take 16 MiB. The last separator is shortened too.
- Tables are opened without pins once the cache is an eighth past its capacity.
- That left each table's first and last key, which stay in memory: 60 keys of 15 MB still took a member past 4 GB. So while those keys take
  over 128 MiB, the leader holds back writes that add an index key of over 256 KiB. A limit on one key's length would not have bounded them.

| Alike keys offered to a set of one | Share | Stored | Peak memory |
|---|--:|--:|--:|
| 60 of 15 MB | 256 MiB | 16 | 4.0 GiB |
| 60 of 15 MB | 128 MiB | 10 | 2.0 GiB |
| 300 of 4 MB | 128 MiB | 300 | 1.5 GiB |

Each is one run on a loaded machine.

Hashing long keys was rejected: it changes order, uniqueness and the format.

**Test.** The four `LongKeysTest`s, and `LongKeysRoomTest`.

**Cost.** A read among `_id`s that share 512 bytes or more decodes a block of up to 64 of them. A compaction compares neighbouring keys of
128 bytes or more. Reads of unpinned tables cost more cache lookups. A set with ten keys of 15 MB, or gigabytes of keys of 1 MB, can refuse more. An
index that is built over stored values of that length is not held back.

## An index that is built over stored values of megabytes

**How it showed.** On a set of one with a cache of 128 MiB, a build over 300 values of 15 MB took the member to 4 GiB.

**Cause.** The merge ended a table after 256 MiB of entries, which is 17 such keys, and RocksDB holds each table's first and last key several
times over. The store's own table writer also put the last key into the table's index, twice, and the first into its properties. The guess
that merges of small tables were at fault was wrong: a build's tables never go through them.

**Fix.** A table ends by size only once it could hold 1,024 keys of the present length. A long last key is rounded up in the index, and a
table that begins with a long key has no mark of distinct keys.

| 300 values of 15 MB | Peak before | Peak after |
|---|--:|--:|
| That differ at their start | 4.0 GiB | 1.2 GiB |
| That differ at their end | 4.0 GiB | 2.2 GiB |

Each is one run on a loaded machine.

**Left.** Memory still grows with the number of tables, and each round of a merge ends one. Short tombstones as a table's bounds were
considered, but they cannot separate alike keys, and a compaction would drop them.

Letting a round of the merge run on while its keys are long was tried, on 100 values of 15 MB. Peaks went from 511 to 505 MiB where they differ at their start, and from 1,021 to 699 MiB
where they differ at their end. It was not kept: it gives up checkpoints, and every index still needs a table. Two such values under 12 indexes took 2.3 GiB to build and 1.6 GiB at the next
start, and `tests/known/test_old_long_keys.py` shows a smaller case. A bound needs a format that keeps long keys out of RocksDB.

**Test.** `StoreTest.ATableHoldsALongKeyOnlyInItsData`. None covers the rule for ending a table, which takes gigabytes to show.

## A bound for builds

**Fix.** The scan of a build that has not committed now counts its keys of over 256 KiB: twice the longest of each index, and a 256th of all. Once those,
the other builds' and the bounds of the store's tables pass 128 MiB, the member objects and the job is aborted. No key changes, so migrations and late builds
go on as before. See [the design](../design/pricing-collation.md).

**Test.** `test_a_build_over_stored_values_may_not_overfill_the_share_of_long_keys` replaces the expected failure, whose six indexes are now refused.

**Cost.** Values of 15 MB allow four indexes in a set.

**Left.** Indexes that an earlier release built keep their memory. A build that resumes after a restart counts only what it scans from then on.

## What earlier releases built: still open

`tests/known/test_old_long_keys.py` measures it again, on six indexes that 0.6.0 builds. The test of the refusal measures the next start too, with the old limit of 300 MiB.

These were weighed by reading the code, and not built.

| Option | Why not |
|---|---|
| Give such an index up and build it again | The new index has two long bounds too, so the test's six would take as much |
| A short record at each end of an index, and one compaction | RocksDB ends a compaction's table by its size, which a partitioner can only lower. The next write there would cut it into tables of a few keys again. Release 0.6.0's `validate` would also report the records |
| Shorten the bounds in RocksDB's manifest before it opens | It needs a writer of that private format. Tables of alike keys cannot be parted by short bounds, and 0.6.0's tables repeat a long key in their index and properties |
| Drop the index | It is the user's, and may be unique |

A bound needs a format with long keys outside RocksDB.

## Indexes that are created one at a time

An independent, model-run review found that the test of the refusal measures a start with one index, where the expected failure had six. Created singly, four are accepted, and the next
start peaks at 653 to 655 MiB against the limit of 300 MiB. So the bug is not confined to what earlier releases built.

## A share that counts the copies

**Measured** on the test's two values, at the next start:

| Indexes | Bounds | Peak | Resident afterwards |
|--:|--:|--:|--:|
| 0 | 0 | 113 MiB | 55 MiB |
| 1 | 29 MiB | 211 MiB | 161 MiB |
| 2 | 57 MiB | 349 MiB | 251 MiB |
| 4 | 114 MiB | 653 to 789 MiB | 442 MiB |

So each bound stays three times, and is held up to six times for a moment. Two of the three are RocksDB's own: a table's metadata, and its level's list. It makes at least two more
as it writes a new manifest at each start. Without any copy of the store's, four indexes would so still pass 300 MiB, and the six of an earlier release keep 344 MiB for good.

**Fix.** The share is 36 MiB, for writes and builds alike. That admits one index over the longest value that a document can hold.

**Test.** `test_a_build_over_stored_values_may_not_overfill_the_share_of_long_keys` now creates as many indexes as are accepted, under the same 300 MiB. It peaked at 654 MiB before.

**Cost.** Writes that add keys of over 256 KiB are held back sooner: from about 18 tables with bounds of 1 MB, where it was 64.

**Still open** are the indexes that an earlier release built. By the count above, only a format with long keys outside RocksDB can bound those.
