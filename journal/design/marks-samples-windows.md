# Marks in indexes, samples by rank, and running windows

Four kinds of request were slower than on MongoDB. The figures are from `tools/compare_searches.py` with 200,000 documents: one run before, and three after. One member,
a standalone MongoDB 7.0.34 and the client shared two cores of a busy machine. Each change affects only its own rows.

| Kind | Before, ms | After, ms | MongoDB, ms | Gain |
|---|--:|--:|--:|--:|
| `distinct` on an array that is often empty | 52 | 0.68-0.81 | 0.69-0.74 | 0.9-1.1x |
| `distinct` on a field that is often missing | 32 | 0.61-0.74 | 0.56-0.71 | 0.9-1.0x |
| A range in `$elemMatch` | 66 | 0.61-0.65 | 1.0-1.1 | 1.5-1.7x |
| `$sample` of 10 | 126 | 6.0-6.7 | 62-88, or 24 after a restart | 4.3-14x |
| `$sample` of 1,000 | 134 | 13-15 | 71-96, or 32 after a restart | 2.2-6.9x |
| Running total | 561 | 327-468 | 920-1,110 | 2.3-2.8x |
| Rank | 587 | 435-478 | 548-598 | **1.3x** |
| Moving average | 646 | 610-673 | 1,090-1,180 | **1.6-1.9x** |
| Greatest of a week | 866 | 814-905 | 1,560-1,730 | **1.8-1.9x** |

## Marks

The first three have one cause: a key does not say enough. A missing field has the key of null, and an empty array that of undefined. A field under `$elemMatch` may itself be an array, whose
elements meet one end of a range each. Almost no collection has such values, but the planner could not know.

- Answering from the keys, as MongoDB's `distinct` does, would make an answer depend on the index.
- A richer value in each entry would spare the documents, and still read every entry.
- **A bit for each field that says whether it has ever happened** costs one entry. The multikey bits already travel through builds, side buffers, migrations and transactions, so the marks are
  their upper 24 bits. That leaves room for eight fields.

Only the absence of a mark says anything, so an index must have kept marks since its start. One idea was to turn the meaning round, and give the harmless case the new bit. But a member
of release 0.5.2 that copied such a store would take a multikey index for a plain one. So the definition says whether it keeps marks, and only one made at set version 7 does.

## Samples

A sample is drawn as ranks, from the exact count. The scan passes over keys in column files, at about 30 ns each, and fetches the picks. That is exactly uniform, and **still linear** in the collection.
Two sublinear ways were considered and not built. A descent by RocksDB's size estimates favours large documents. Drawing a physical row, and rejecting it unless it is the newest
version of its key, is exact, but memtables and tables without columns cannot be read by rank.

## Windows

A window from the partition's start to the current document now has no queue, a rank reads the document in place, and a new output is appended. Comparing whole-numbered edges
as integers made no difference that these runs can show. Before the change, 45% of a rank was fetching documents in the order of the index, which MongoDB does too. A scan of columns and a sort was cheaper
for the same documents, 318 against 561 ms, though by one field and not two. The planner does not try it, since such a sort could outgrow its memory. That is the next step.

An exact average took 16% of a moving average. While the sum is an integer of up to 2⁵³, one division of doubles gives the same bits. That took the moving average from 596 ms to 502-520, a gain of 2.1x to 2.2x over MongoDB.

A later profile of a rank, on `52f30422`, had 36% of its samples in fetching documents, mostly from the cache of values, 22% in stepping along the index, and 20% in the stage itself. So even a stage that cost nothing
would gain only about 1.6x over MongoDB. It was left as it is.
