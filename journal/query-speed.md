# Query speed

## The problem

One run at 100,000 documents on a busy machine had six kinds slower than MongoDB: estimated count
(0.16x), an anchored `$regex` (0.23x), `distinct` (0.53x), `$unwind` (0.58x), scans and a firm's total.

Most of that was the measurement. With no change to the server, the same read guarantee on both
sides and a quiet machine (2859078), those five indexed kinds ran at 1.7-2.2x on 10,000 documents.
The guess that the regex needed work was wrong. MongoDB's `linearizable` would also have made the
guarantees equal, but it writes to the oplog, which would flatter us eightfold. The table keeps a
row for that, and one for the defaults.

## Scans

The gap in scans was real. At 10 million documents, one run each, in seconds:

| | MongoDB | One thread (2859078) | In pieces (6118684) |
|---|---|---|---|
| Filter | 6.4 | 9.2 | 2.9 |
| `$regex` | 10.9 | 10.6 | 3.9 |
| Top ten | 7.3 | 10.5 | 4.8 |
| Every firm's total | 18.1 | 12.7 | 6.4 |

A long scan bypasses the block cache, so it reads and decompresses every block. The options:

- Let scans fill the cache. Not tried: the data does not fit, and it would evict what traffic uses.
- A few large ranges, each on a thread. Not tried: the order of results, and so `$first` and
  `$push`, would depend on where RocksDB's estimates cut the range.
- Small pieces, read ahead in rounds and consumed in order. Chosen. Documents and errors come as
  from one thread, and no thread runs while a cursor waits. The price is that `$group` and the
  reading do not overlap.

## Shapes that the benchmark lacks

We sent about 75 requests that nobody had tuned for to both systems, at 200,000 invoices. The
"before" times come from a busy machine, and mean only their order of magnitude. Milliseconds:

| Shape | Before | After | MongoDB | Change |
|---|---|---|---|---|
| `$or` of 1,000 equalities, no index | over 6,000 | 77 | 251 | Hash one equality of each clause (6118684) |
| `$or` of 2,900 clauses on two indexes | over 6,000 | 107 | 393 | The same table finds a document's first clause |
| `$or` of 2,000 ranges | 4,300 | 78 | 190 | Search the ranges (0713876) |
| `$match` after `$lookup` and `$unwind` | 381 | 5 | 14 | Move conditions to the front |
| `$unwind` of 50,000 beside a large field that nothing reads | 4,091 | 59 | 98 | Drop unread fields first |
| The first of each firm | 290 | 70 | 107 | Skip from value to value |
| `countDocuments({})` | 74 | 1.4 | 131 | The snapshot's count is exact |
| A caseless `$regex` over a scan | 329 | 94 | 496 | Pieces, and PCRE2's JIT after 1,000 searches |
| `$arrayElemAt` in a loop | 745 | 22 | 19 | Index the array once (36b12f9) |

The same requests found three faults:

- `$lookup` before `$unwind` failed past 64 MiB. It now hands on its matches in parts.
- A `$group` failed when the arrays of groups that were already in memory grew past the limit.
  Their further inputs now spill too.
- A `$all` of 10,000 values on long arrays ran 9 s past `maxTimeMS`. Conditions now count as work.

`$expr` is never moved forward, because it could then fail on a document that an `$unwind` would
have dropped. `distinct` on arrays still reads each document whose array is empty: its key is that
of `undefined`, and trusting the index there would change an answer.

`tests/unit/query/shortcut_test.cc` compares each shortcut with the long way round. On 12,000 random
cases, the servers from before and after the main changes gave the same answers.

## The slowest shapes

Three shapes were left far behind MongoDB. Milliseconds on one member of a busy machine: the median
of five turns, then the fastest and the slowest.

| Shape | Before (1518e7d) | After (c25bba6) | MongoDB | Change |
|---|---|---|---|---|
| `$unwind` of 50,000 beside 500 KB that a later stage reads | 440 (407-537) | 9.2 (8.6-12.7) | 11.5 (10.9-12.9) | Keep the document, and replace only the element |
| `$reduce` that appends 3,000 times | 186 (183-187) | 3.1 (3.1-3.7) | 17.0 (10.9-22.9) | Recognize the form, and write each element once |
| One update of 80,000 documents | 821 (360-893) | 680 (502-763) | 1,222 (1,073-1,469) | Keys are generated once. Within the noise |

`distinct` over empty arrays stays as it is. Their index entries are stored exactly like those of
`undefined`, so telling them apart needs a new storage format.

## Totals from columns

A total by status over 1.5 million invoices, on a busy machine, three runs each:

| Design | Commit | Time | Processor time | Bytes read a document |
|---|---|---|---|---|
| Rows, filtered on four threads | abe72cc | 949-1,072 ms | 2,110-2,460 ms | 738 |
| Columns, grouped on one thread | 3479f73 | 339-437 ms | 430-510 ms | 7 |
| Columns, each piece grouped where it is read | 1692596 | 139-171 ms | 410-490 ms | 7 |

With columns alone, the profile was led by the one thread that evaluated and grouped. Sums are exact,
so their parts merge to the same answer in any order; `$first`, `$push` and the like stay on one
thread. On a quiet machine with 500,000 invoices, in turn with abe72cc, the total by status fell from
266 to 47 ms and by month from 256 to 55. What remains is putting each row together as a document and
interpreting the expressions over it.

`$unwind` asks only for the way to its array, so that `lines.qty` does not read all of `lines`. A
path that names a position asks for the whole array, since an earlier stage may have moved it.

## An unindexed `$lookup`

The hash table held whole documents and gave up at 100 MiB, after which each input scanned the
collection. It now holds a hash and an `_id` for each value, sorted in blocks that can move to disk
(3479f73). Over 500,000 rows, 20 inputs took 1,333 ms and now take 413. Over 3,000 rows one run was
slower, 14.6 ms against 8.9.

## A drained queue

A poll stepped over every tombstone before the first live key.

| Option | Verdict |
|---|---|
| Compact when a reader skips many | Not built. A flush must fall between steps, each compaction rewrites a level, and the cost returns with the next deletes |
| Remember the empty ranges that cursors find, and split them at each put | Chosen (9f6a85c, 4c5a431). No I/O, and only a watched prefix's puts take a lock |

The first poll after a restart still pays once. The benchmark does not show the gain at its two
sizes, where abe72cc was quick too (0.115 against 0.135 ms), probably because the loads that follow
had the tombstones compacted. At 3,000 jobs a poll fell from 0.97 to 0.085 ms in one run.

The first version noted puts in only one of the store's two write paths, and lost documents from
scans. The test that compares cursors with a model over old and new snapshots found it at once.

## `$set` beside an indexed array

A large document's indexed fields are now compared before any key is made (e8a2819). With 50,000
elements, an update fell from 80 ms to 4.3, and MongoDB takes 1.3. The log here carries the whole
document of 550 KB, and changing that needs a new kind of entry. No second design was built, and the
rest was not profiled.
