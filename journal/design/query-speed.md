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

## Every kind, at up to 10 million documents

These runs are of earlier releases. [The last section](#every-kind-beside-mongodb) has the current figures.

```sh
build/python/bin/python tools/compare.py --queries 10000 --members 3 --cores 2 --cache-gb 4
build/python/bin/python tools/compare.py --queries 10000000 --members 1 --cores 6 --cache-gb 15
```

- Each system is loaded once, and restarted for each of three runs. A run sends a kind 200 times, or
  30 for a firm's invoices and 3 for a scan, after warming the cache, and keeps the median.
- Both systems give the same guarantee. Writes are majority and journaled. Reads have read concern
  `majority` and go to the leader with a read preference that any member could serve.
- The row "defaults" sets neither, and so compares different guarantees: Underway's leader confirms
  with a majority that it still leads, and MongoDB's answers at once.
- Each size has one virtual machine with 8 AMD EPYC cores and 32 GiB, on a shared host. The set and
  the client talk over loopback. The large size has one member, since the disk holds no more, so
  compare systems within a size, and not the sizes' writes with each other.

### Results

Milliseconds: the median run, then the fastest and the slowest. All answers agree.

| Kind | 10,000: MongoDB | Underway | Gain | 10 million: MongoDB | Underway | Gain |
|---|---|---|---|---|---|---|
| find by \_id | 0.193 (0.135-0.199) | 0.108 (0.098-0.118) | 1.79x | 0.165 (0.163-0.171) | 0.104 (0.074-0.112) | 1.59x |
| find by \_id, linearizable | 3.04 (1.77-3.87) | 0.399 (0.371-0.419) | 7.62x | 101 (101-101) | 0.177 (0.139-0.199) | 572.74x |
| find by \_id, defaults | 0.193 (0.139-0.251) | 0.375 (0.371-0.391) | **0.51x** | 0.181 (0.163-0.181) | 0.165 (0.151-0.205) | 1.10x |
| find by \_id, projected | 0.221 (0.167-0.227) | 0.137 (0.103-0.141) | 1.61x | 0.185 (0.179-0.213) | 0.103 (0.084-0.115) | 1.80x |
| \_id range of 100 | 0.695 (0.495-0.719) | 0.371 (0.355-0.387) | 1.87x | 0.583 (0.511-0.607) | 0.339 (0.319-0.359) | 1.72x |
| unique index | 0.267 (0.191-0.279) | 0.139 (0.133-0.145) | 1.92x | 0.211 (0.197-0.213) | 0.113 (0.083-0.117) | 1.87x |
| latest ten | 0.299 (0.243-0.363) | 0.145 (0.145-0.171) | 2.06x | 0.271 (0.233-0.299) | 0.131 (0.09-0.145) | 2.07x |
| skip and limit | 0.245 (0.193-0.271) | 0.141 (0.122-0.145) | 1.74x | 0.299 (0.275-0.315) | 0.114 (0.113-0.157) | 2.62x |
| covered | 0.259 (0.215-0.295) | 0.149 (0.137-0.165) | 1.74x | 0.319 (0.311-0.323) | 0.129 (0.127-0.173) | 2.47x |
| \$in, merged sort | 0.319 (0.251-0.335) | 0.157 (0.151-0.167) | 2.03x | 0.291 (0.283-0.299) | 0.121 (0.108-0.191) | 2.40x |
| \$or of two indexes | 0.395 (0.311-0.423) | 0.153 (0.131-0.155) | 2.58x | 0.347 (0.335-0.375) | 0.103 (0.084-0.104) | 3.37x |
| anchored \$regex | 0.299 (0.225-0.343) | 0.175 (0.173-0.183) | 1.71x | 0.235 (0.225-0.267) | 0.117 (0.108-0.121) | 2.01x |
| firm's top ten, sorted | 0.411 (0.363-0.439) | 0.177 (0.167-0.181) | 2.32x | 46.6 (42.5-51.7) | 11.1 (10.9-12) | 4.18x |
| firm's \$elemMatch | 0.359 (0.319-0.407) | 0.167 (0.165-0.169) | 2.15x | 63.5 (51.2-63.5) | 16.4 (15.9-16.9) | 3.88x |
| firm's \$expr | 0.335 (0.267-0.391) | 0.159 (0.149-0.163) | 2.11x | 54.3 (45.6-60.9) | 15.2 (13.6-17.2) | 3.56x |
| firm's count | 0.231 (0.181-0.283) | 0.151 (0.141-0.151) | 1.53x | 2.98 (1.92-3.58) | 3.13 (2.75-3.36) | **0.95x** |
| firm's distinct | 0.311 (0.249-0.351) | 0.151 (0.147-0.161) | 2.06x | 56.3 (49.2-57.9) | 11.9 (10.9-15) | 4.73x |
| firm's total | 0.407 (0.339-0.423) | 0.159 (0.147-0.177) | 2.56x | 56.3 (50.7-65) | 12.2 (10.5-13.2) | 4.63x |
| firm's \$unwind and \$group | 0.559 (0.483-0.559) | 0.217 (0.207-0.225) | 2.58x | 99.3 (91.1-100) | 29.4 (29.4-32.5) | 3.37x |
| \$lookup of ten | 0.927 (0.887-0.951) | 0.259 (0.259-0.267) | 3.58x | 0.847 (0.823-0.919) | 0.247 (0.237-0.251) | 3.43x |
| estimated count | 0.159 (0.137-0.167) | 0.125 (0.107-0.135) | 1.27x | 0.151 (0.143-0.175) | 0.109 (0.095-0.114) | 1.39x |
| insert | 2.5 (2.27-2.94) | 1.05 (1.01-1.28) | 2.36x | 1.1 (0.887-1.28) | 0.911 (0.671-1.01) | 1.21x |
| \$set | 2.85 (2.33-2.85) | 0.983 (0.919-1.05) | 2.90x | 1.15 (0.903-3.39) | 0.679 (0.671-0.863) | 1.70x |
| \$set of an indexed field | 2.53 (2.4-3.42) | 0.911 (0.863-1.28) | 2.77x | 1.26 (0.919-3.42) | 0.895 (0.735-0.919) | 1.41x |
| \$inc by a unique index | 2.72 (2.24-3.36) | 1.05 (0.927-1.26) | 2.58x | 1.81 (1.31-2.81) | 0.967 (0.871-1.1) | 1.87x |
| \$push | 2.65 (2.11-2.88) | 0.999 (0.983-1.2) | 2.66x | 1.2 (0.895-2.72) | 0.927 (0.815-1.01) | 1.29x |
| positional | 2.46 (2.43-3.26) | 1.04 (1.01-1.07) | 2.37x | 1.87 (1.77-3.62) | 0.903 (0.879-0.975) | 2.07x |
| arrayFilters | 2.24 (2.21-3.17) | 1.09 (1.04-1.12) | 2.06x | 1.05 (0.999-3.04) | 0.839 (0.727-0.847) | 1.26x |
| pipeline update | 2.11 (2.02-2.98) | 0.927 (0.919-0.991) | 2.28x | 1.29 (1.09-3.23) | 0.815 (0.807-0.903) | 1.59x |
| findAndModify | 2.21 (1.97-3.33) | 0.951 (0.839-0.959) | 2.32x | 1.15 (1.01-2.88) | 0.815 (0.743-1.07) | 1.41x |
| update of 200 | 10.1 (9.6-13.1) | 3.87 (3.58-4.16) | 2.61x | 6.97 (5.18-8.57) | 3.01 (2.21-4.61) | 2.32x |
| replace | 2.3 (2.21-3.68) | 1.01 (1.01-1.15) | 2.27x | 1.2 (1.01-3.17) | 0.759 (0.727-0.895) | 1.58x |
| upsert | 2.62 (1.98-3.26) | 1.1 (1.05-1.2) | 2.38x | 1.28 (1.09-2.85) | 0.815 (0.807-0.943) | 1.57x |
| delete | 2.85 (1.92-3.26) | 0.999 (0.839-1.1) | 2.85x | 1.49 (0.951-3.52) | 0.759 (0.751-0.783) | 1.96x |
| delete of 200 | 11.4 (10.5-12.8) | 4.01 (3.95-4.08) | 2.83x | 7.28 (5.26-7.92) | 3.12 (2.49-4.14) | 2.33x |

A firm has about 1,000 times as many invoices at the large size. No kind grows by more than its work.
A lone MongoDB member waits for its journal's timer in a linearizable read, so that row says little.

#### Scans, skew, joins and queues

These were measured on one member with 6 AMD EPYC cores and its data in memory, with
`--queries 50000,500000 --members 1 --cores 6 --cache-gb 8`. The rows from "one under skew" on use
collections of their own, of the same number of documents.

| Kind | 50,000: MongoDB | Underway | 500,000: MongoDB | Underway | Gain |
|---|---|---|---|---|---|
| scan with a filter | 32.3 (30.5-38.4) | 6.85 (6.33-8.32) | 319 (315-324) | 29.2 (27.6-30) | 11x |
| scan with a \$regex | 49.2 (47.1-50.7) | 11.3 (10.4-14.1) | 483 (467-492) | 53.2 (52.7-53.8) | 9.1x |
| scan for the top ten | 34.8 (33.1-35.3) | 11.9 (11.8-14.7) | 328 (324-332) | 86 (80.9-87) | 3.8x |
| every firm's total | 71.7 (64-72.5) | 21.8 (19.7-23.8) | 655 (565-721) | 93.2 (93.2-99.3) | 7.0x |
| total by status | 60.4 (56.8-64) | 11.6 (9.34-11.9) | 631 (496-680) | 47.1 (45.1-55.8) | 13x |
| total by month | 55.8 (54.8-57.3) | 11.3 (10.9-12) | 549 (541-573) | 54.8 (44.5-57.9) | 10x |
| one under skew | 0.323 (0.311-0.339) | 0.199 (0.189-0.211) | 0.355 (0.327-0.399) | 0.215 (0.191-0.225) | 1.7x |
| count under skew | 2.21 (2.08-2.4) | 2.65 (1.95-3.33) | 19.7 (19.5-20.5) | 16.6 (16.3-18.9) | 1.2x |
| first ten by an array | 0.322 (0.291-0.331) | 0.195 (0.193-0.203) | 0.367 (0.323-0.379) | 0.211 (0.203-0.213) | 1.7x |
| \$lookup of a range | 3.49 (3.39-3.62) | 2.59 (1.52-2.91) | 3.68 (3.55-4.09) | 1.76 (1.57-2.3) | 2.1x |
| \$lookup with no index | 516 (506-584) | 52.9 (33.1-53.4) | 4,413 (4,395-4,710) | 413 (373-442) | 11x |
| poll of a drained queue | 7.81 (5.25-8.32) | 0.153 (0.111-0.157) | 0.807 (0.679-2.17) | 0.135 (0.118-0.143) | 6.0x |
| \$set beside a long array | 1.07 (0.991-1.12) | 0.791 (0.559-0.975) | 1.28 (1.2-1.6) | 4.29 (4.16-5.7) | **0.30x** |
| build after mass deletes | 114 (113-120) | 2.57 (2.1-3.2) | 175 (121-193) | 18.1 (17.2-19.3) | 9.7x |

Underway's scans use up to four threads and MongoDB's one, so part of that gain is only in latency.
A total reads about 7 bytes of columns for each invoice, where the invoices themselves take 738.

### What is slower

| Request | Gain | Why |
|---|---|---|
| A read with the driver's defaults, on three members | 0.51x | The round that confirms the leader. Any read preference but `primary` or `primaryPreferred` avoids it |
| `$set` of one field in a document of 550 KB | 0.30x | The log carries the whole new document |
| A count of 10,000 index entries | 0.95x | A step of RocksDB's iterator for each entry |

These are not in the benchmark. They were timed with PyMongo on the same hardware, three times
each, on one member with 200,000 invoices.

| Request | Gain | Why |
|---|---|---|
| `distinct` on an indexed array that is empty in a quarter of the documents | 0.03x | It reads those documents. MongoDB does not, and adds `undefined` to its answer |
| `$setDifference` of 50,000 and 20,000 elements | 0.68x | Not profiled |
| 5,000 uses of `$arrayElemAt` on 50,000 elements | 0.86x | The whole array is indexed first |
| A count of 100,000 index entries, a `$in` of 50,000 strings, a backward index scan | 0.87-0.94x | Steps and seeks of the iterator |

A `$reduce` that builds an array takes time in the square of its length, unless its body is exactly
`{$concatArrays: ["$$value", MORE]}`.

## Cliffs, measured again

`tools/compare.py` on `583aba6`, with one member of 6 cores and three comparisons side by side. Medians in ms: of three runs at 50,000
documents, and two single runs at 500,000.

| Kind | 50,000: MongoDB | Underway | 0.3.1 | 500,000: MongoDB | Underway |
|---|---|---|---|---|---|
| one under skew | 0.48 | 0.11 | 43 | 0.54; 0.72 | 0.48; 0.18 |
| count under skew | 4.2 | 2.3 | 2.7 | 16; 18 | 20; 18 |
| `$lookup` of a range | 3.5 | 1.4 | 254 | 1.5; 1.8 | 1.7; 1.4 |
| `$lookup` with no index | 683 | 31 | 104 | 5,293; 4,616 | 406; 633 |
| poll of a drained queue | 20 | 0.09 | 0.13 | 0.48; 0.54 | 0.07; 0.10 |
| `$set` beside a long array | 0.53 | 0.61 | 4.9 | 0.66; 1.2 | 1.2; 1.0 |
| build after mass deletes | 119 | 20 | 52 | 172; 143 | **461; 469** |

A queue's steady cost is flat: a poll took 0.18 to 0.29 ms after 50,000 jobs, and 0.18 to 0.24 after 500,000 and 950,000. The first two
polls after a mass delete still step over its tombstones, for up to 200 ms.

### A build after mass deletes

The case had shown no cliff because its deletes came long before its build, and compaction had removed the tombstones. They now come
straight before it. That shows a cliff at 500,000 documents in this release too. 0.3.1 was run only at 50,000.

| Change | What the profile had shown | The build at 500,000 |
|---|---|---|
| The estimate of space gives up behind many tombstones (`7c3d024`) | 40% of the samples, before the job began | 345; 316 ms |
| The scan is cut by stored bytes, not live ones (`adc3053`) | One worker stepping over a million entries of the memtable | 461; 469 ms |

The second did not help this benchmark. Outside it, on the same code, builds took 27, 27, 29, 54 and 331 ms, and 131 to 351 ms while
`listJobs` was polled. The slow ones that were profiled spent their time in a flush of the memtable, or used almost no processor time.
So the scan can be several times faster than MongoDB's build, and what the slow builds wait for is not established. This target is missed.

## Mass deletes, solved

These probes used PyMongo, one member on 8 cores, and 500,000 documents of 150 bytes. Each figure is one run, in ms.

### Builds

A build's scan took about 20 ms all along. The slow builds waited for a flush of the memtable that held the million entries. A short build
needs no flush, but gave that up when an earlier short build or the term's first entry was still unflushed.

| The first three builds after | MongoDB | Before (`a8e933e`) | After (`6781dfa`) |
|---|---|---|---|
| The first 99% deleted in batches, on a new member | 167, 148, 163 | 240, 22, 20 | 21, 17, 18 |
| The last 99% in one statement | 201, 224, 210 | 824, 195, 12 | 25, 21, 25 |
| 99% at scattered places | 241, 236, 234 | 36, 872, 21 | 28, 27, 25 |
| All but 100 | 203, 203, 203 | 130, 121, 73 | 33, 25, 26 |

Four changes came together, each for what one row had shown, and were not timed apart:

- A member with under 1 MiB unflushed flushes at a term's start.
- `FINISHED` holds every short build since the last flush.
- The search for the last key gives up behind 1,024 tombstones.
- Apply leaves a collection that stores over 4 MiB to a job, however few of its documents live. It used to walk the tombstones itself.

That work found two faults. After a crash, replay gave a collection that was newer than the last flush another prefix, so its finished
tables were given up and the index was built again. And with quicker builds, 8% of the runs of one end-to-end test hung. A migration had
failed once, resumed at its drain, and reached the switch while it still reported the failure. The leader gives no turn to such a member
(`1bb1132`). After the fix, 168 runs passed.

### Polls

The slow "first two polls" were all the polls that came while a large delete settled from its layer. Cursors used no gaps then, nor in a
transaction.

| The first six polls after | MongoDB | Before | After (`6781dfa`) |
|---|---|---|---|
| `deleteMany({})` | 76 to 94 each | 91 to 117 each | 103, then about 1 |
| 99% deleted in batches | 98 to 103 each | 73, 73, then about 1 | 2.9, then under 1 |
| One delete by an index in another order | 121 to 144 each | 227 to 307 each | **297**, then about 1 |

Gaps now lie over a settling layer and under a transaction's changes. A cursor's far bound is the next gap, so it walks only tombstones that
nobody has. A background thread looks around one deleted key in 2,039, without reading the disk. The landed commit also does not read an
empty collection, which the first and third rows were measured without.

One poll still pays when it follows a single atomic delete at once and the collection is not empty. All its tombstones appear in one step,
and someone must walk them once: 0.2 to 0.6 µs each, which is 5% of the delete's own time. MongoDB pays at every poll until it evicts them.

## `$set` in a large document

MongoDB stores the changed bytes. We store each version whole, so the floor is one copy into fresh memory, which the kernel must zero first.
Ten more passes came on top: three reads, the edit, two comparisons, two checksums, the patch and the write batch. At about 1 ms a pass over
14 MB, those alone equal MongoDB's 12 ms.

| Median ms of 60 updates, two runs | 550 KB | 5 MB | 14 MB |
|---|---|---|---|
| MongoDB | 2.4; 1.7 | 7.0; 6.6 | 11.7; 11.8 |
| The log carries a patch | 2.1; 2.4 | 8.1; 12.6 | 68; 36 |
| The write batch is not grown twice, and a long write does not first read as a short one (`e0c0812`) | 1.7; 1.8 | 7.1; 7.5 | 33; 29 |
| That, and jemalloc keeps freed blocks of up to 40 MB. Not kept: it would keep jobs' buffers too | 2.3; 1.7 | 4.9; 6.3 | 17; 34 |

Three later runs on `b2333de` gave 2.2, 1.8 and 1.6 ms at 550 KB, where MongoDB took 1.4, 1.9 and 1.5. At 5 MB they gave 10.0, 6.1 and 7.5
against 6.7, 5.3 and 4.1, and at 14 MB 43, 37 and 43 against 15, 14 and 12. This target is missed.

In a profile at 14 MB, the kernel's zeroing of pages was 51% of the samples. At 550 KB it was 34%, and no other function had 3%. Matching
MongoDB at every size needs deltas in the store, which is a new format.

## `distinct` past documents with no value

An index gives null and a missing field one key, and undefined and an empty array another. MongoDB answers from the keys, and so lists a
null or an undefined that no document holds. We must find a document that has the value, or read all that share its key. The floor of an exact
answer is therefore a scan of one column, unless the index's format changes.

| 200,000 documents, a quarter without a value, ms | Empty arrays | Missing | Missing, dotted path |
|---|---|---|---|
| MongoDB by its index, with the extra value | 1.3 | 1.1 | 0.9 |
| MongoDB without an index, exact | 186 | 127 | 165 |
| Read each document that shares the key (`a8e933e`) | 34 | 19 | 31 |
| Scan once those reads have cost as much as a scan (`90aa459`). Only missing fields ever switched | 44 | 26 | 28 |
| Estimate from sizes after 500 of them (`f4b2301`, `6ff502b`) | 16 | 15 | 16 |
| Control: no index, each thread of the scan with its own set of values | 20 | 15 | 15 |

Three runs on `b2333de` took 16, 18 and 15 ms over empty arrays. MongoDB took 0.9, 1.0 and 0.7 by its index, and 164, 204 and 162 without.
Without the threads' own sets, the control took 42, 22 and 25 ms. Skipping the key would match MongoDB's speed, and was rejected: the answer
would lack a value that is stored, or depend on the index.

## Sorts and joins

The test of an unindexed `$lookup` allows 30 times the time for ten times the rows, and had 16. Its profile was a third comparisons of sort
keys, each a miss in the processor's cache. Items now carry eight bytes of their key (`a23db9d`). At 300,000 rows the join fell from 315 to
122 ms, and the ratio to 6. The test of an indexed range allows 3, and had 0.6 to 1.4.

Under a limit, each thread of a scan now keeps only its own least documents (`ca047ef`).

Twenty other forms of join and of sort by an array were tried beside MongoDB, at 200,000 documents. Three grew with the collection
(`3cf325a`):

| ms | MongoDB | Before | After |
|---|---|---|---|
| 20 lookups by `$or` of equalities in `$expr` | 1.4 | 395 | 1.6 |
| The same by `$in` | 2,983 | 272 | 1.1 |
| The first ten by an array that the filter also bounds | 1.7 | 38 | 0.5 |

An `$or` in `$expr` over different fields still scans.

## A change inside an indexed array

An update was spared an index's keys only if it left the whole top-level field alone. So `$inc` of `items.7.qty` made every key of an index on
`items.sku`, for both versions, on the leader and again in apply. The comparison now follows the indexed path (`a80f041`). With 5,000 items the update
fell from 7.4 ms (one run) to 1.4 (1.2-1.7), and MongoDB takes 1.8 (1.0-2.1). In a profile the comparison is then 7% of the samples.

## Every kind beside MongoDB

```sh
build/python/bin/python tools/compare.py --queries 50000,500000 --members 1 --cores 6 --cache-gb 8
build/python/bin/python tools/compare.py --queries 10000 --members 3 --cores 2 --cache-gb 4
```

These ran on `5469101`, on a shared 32-core AMD EPYC virtual machine, with the data in memory. Times are in ms: the median of three alternating runs,
then their range. The gain is MongoDB's time over Underway's. All answers agree.

| Kind | Gain: 10,000, three members | Gain: 50,000 | 500,000: MongoDB | Underway | Gain |
|---|--:|--:|---|---|--:|
| find by \_id | 1.78x | 2.17x | 0.211 (0.203-0.217) | 0.073 (0.071-0.096) | 2.89x |
| find by \_id, linearizable | 9.40x | 631x | 100 (100-101) | 0.159 (0.157-0.191) | 631x |
| find by \_id, defaults | **0.97x** | 1.14x | 0.195 (0.165-0.201) | 0.209 (0.189-0.227) | **0.93x** |
| find by \_id, projected | 2.28x | 2.03x | 0.195 (0.189-0.235) | 0.123 (0.094-0.124) | 1.59x |
| \_id range of 100 | 2.09x | 2.22x | 0.583 (0.383-0.591) | 0.275 (0.245-0.327) | 2.12x |
| unique index | 2.13x | 2.62x | 0.275 (0.189-0.279) | 0.122 (0.093-0.133) | 2.25x |
| latest ten | 2.66x | 3.10x | 0.315 (0.249-0.351) | 0.125 (0.123-0.133) | 2.52x |
| skip and limit | 2.54x | 2.67x | 0.347 (0.247-0.383) | 0.155 (0.141-0.157) | 2.24x |
| covered | 2.25x | 1.93x | 0.371 (0.307-0.387) | 0.209 (0.191-0.213) | 1.78x |
| \$in, merged sort | 2.54x | 2.29x | 0.303 (0.295-0.323) | 0.149 (0.116-0.153) | 2.03x |
| \$or of two indexes | 3.69x | 3.02x | 0.347 (0.311-0.395) | 0.129 (0.119-0.133) | 2.69x |
| anchored \$regex | 2.40x | 1.90x | 0.263 (0.237-0.291) | 0.133 (0.131-0.151) | 1.98x |
| firm's top ten, sorted | 3.46x | 3.05x | 3.58 (2.21-3.9) | 1.34 (1.17-1.39) | 2.67x |
| firm's \$elemMatch | 3.25x | 2.84x | 3.58 (2.43-4.67) | 1.63 (1.41-1.65) | 2.20x |
| firm's \$expr | 3.54x | 2.81x | 3.07 (2.21-4.03) | 1.44 (1.42-1.47) | 2.13x |
| firm's count | 2.47x | 1.87x | 0.327 (0.291-0.403) | 0.447 (0.379-0.535) | **0.73x** |
| firm's distinct | 3.22x | 2.94x | 2.56 (1.81-2.75) | 1.15 (0.919-1.31) | 2.22x |
| firm's total | 3.60x | 2.54x | 2.75 (2.53-3.77) | 1.25 (0.743-1.28) | 2.21x |
| firm's \$unwind and \$group | 3.53x | 1.79x | 4.86 (4.42-6.4) | 2.24 (1.95-2.4) | 2.17x |
| \$lookup of ten | 5.09x | 3.88x | 0.943 (0.695-0.999) | 0.245 (0.211-0.249) | 3.85x |
| estimated count | 1.69x | 1.72x | 0.143 (0.139-0.183) | 0.093 (0.086-0.099) | 1.54x |
| scan with a filter | 2.67x | 5.73x | 348 (324-373) | 22.3 (17.6-25.6) | 16x |
| scan with a \$regex | 3.40x | 6.16x | 639 (582-696) | 54.8 (41.5-56.8) | 12x |
| scan for the top ten | 2.20x | 4.11x | 377 (377-512) | 38.9 (34.3-54.3) | 9.68x |
| every firm's total | 2.81x | 4.26x | 1,081 (909-1,114) | 90.1 (82.9-92.2) | 12x |
| total by status | 4.96x | 7.67x | 909 (868-975) | 39.9 (36.4-44) | 23x |
| total by month | 4.05x | 7.07x | 819 (631-868) | 52.7 (47.6-54.8) | 16x |
| one under skew | 4.41x | 2.10x | 0.475 (0.471-0.543) | 0.177 (0.125-0.263) | 2.68x |
| count under skew | 1.48x | 1.34x | 33.8 (23.8-37.6) | 25.1 (14.3-28.7) | 1.35x |
| first ten by an array | 2.51x | 2.70x | 0.407 (0.351-0.735) | 0.141 (0.116-0.221) | 2.89x |
| \$lookup of a range | 2.66x | 2.00x | 3.17 (1.6-3.2) | 2.05 (1.82-2.21) | 1.55x |
| \$lookup with no index | 23x | 22x | 8,022 (5,605-8,094) | 301 (253-310) | 27x |
| insert | 7.22x | 1.29x | 1.09 (0.551-1.34) | 0.399 (0.375-0.495) | 2.72x |
| \$set | 4.90x | 1.65x | 0.719 (0.631-1.87) | 0.351 (0.323-0.395) | 2.05x |
| \$set of an indexed field | 5.02x | 1.59x | 0.999 (0.823-2.03) | 0.383 (0.315-0.395) | 2.61x |
| \$inc by a unique index | 6.22x | 1.90x | 1.61 (1.04-1.97) | 0.407 (0.355-0.419) | 3.97x |
| \$push | 7.15x | 2.62x | 0.647 (0.599-1.68) | 0.379 (0.339-0.459) | 1.71x |
| positional | 6.80x | 2.59x | 1.04 (0.975-1.17) | 0.347 (0.303-0.395) | 2.99x |
| arrayFilters | 5.62x | 2.35x | 0.615 (0.575-0.799) | 0.351 (0.307-0.351) | 1.75x |
| pipeline update | 4.64x | 2.51x | 0.623 (0.503-1.85) | 0.391 (0.327-0.567) | 1.59x |
| findAndModify | 5.09x | 2.00x | 0.507 (0.479-0.567) | 0.471 (0.319-0.479) | 1.08x |
| update of 200 | 3.27x | 1.79x | 5.57 (5.5-5.82) | 2.5 (2.14-2.81) | 2.23x |
| replace | 6.15x | 1.49x | 0.831 (0.551-0.999) | 0.351 (0.323-0.351) | 2.37x |
| upsert | 4.89x | 1.57x | 1.01 (0.639-1.9) | 0.387 (0.335-0.427) | 2.60x |
| \$set beside a long array | 3.24x | 1.49x | 1.74 (1.73-2.08) | 0.991 (0.911-1.18) | 1.76x |
| delete | 5.03x | 1.55x | 0.679 (0.583-1.09) | 0.427 (0.347-0.455) | 1.59x |
| delete of 200 | 4.09x | 1.43x | 4.35 (3.81-4.47) | 2.97 (2.7-3.28) | 1.46x |
| first poll after deletes | **0.88x** | 2.62x | 109 (97.1-110) | 3.19 (2.68-4.04) | 34x |
| poll of a drained queue | 10x | 39x | 94.2 (76.8-150) | 0.119 (0.111-0.233) | 792x |
| build after mass deletes | 5.36x | 8.37x | 320 (221-383) | 22.8 (21.3-27.6) | 14x |
| index among collections | 2.63x | 2.39x | 3.9 (3.9-5.12) | 1.55 (1.46-2.53) | 2.52x |
| insert among collections | 6.30x | 1.35x | 0.791 (0.623-1.61) | 0.519 (0.415-0.703) | 1.52x |

An earlier comparison on `445fefd`, with the machine busier, was worse in three kinds at 500,000. A firm's count had 0.61x. The count under skew had 0.59x, which
[led to a fix](query-planner.md#other-ways-to-write-a-filter). One of three builds after mass deletes took 290 ms, against MongoDB's 204 to 327.

A firm's count does nothing but step along an index. A step costs about 0.3 µs, and a profile is spread over RocksDB's iterators, led by `DBIter` at 12%.
Counting whole blocks would avoid the steps. No design for that has been built.

### Other inputs

These used PyMongo and one member of 4 cores, on the same commit and machine. Each cell has three alternating runs, in ms.

| 500,000 documents, or the one named | MongoDB | Underway |
|---|---|---|
| First poll of a queue by a compound index, after ten large deletes | 130; 119; 119 | 34; 32; 35 |
| Later polls | 132; 100; 119 | 2.4; 0.7; 1.1 |
| First scan of that collection, whose `_id`s are random | 93; 90; 93 | **148; 101; 104** |
| Later scans | 95; 91; 96 | 0.8; 0.4; 0.4 |
| First poll backward, of a partial index that updates have drained | 73; 81; 88 | 5.8; 3.6; 4.6 |
| Unique build after 99% were deleted at scattered places | 218; 269; 212 | 52; 71; 53 |
| `$set` beside two indexed arrays of 5,000 | 2.0; 2.0; 2.8 | 0.7; 1.0; 0.8 |
| `$push` to one of them | 6.8; 8.2; 5.9 | 5.0; 6.6; 7.2 |
| `$set` in a document of 550 KB | 3.7; 2.0; 2.9 | 1.6; 1.3; 1.8 |
| Of 5 MB | 7.2; 6.0; 6.1 | **22; 21; 23** |
| Of 14 MB | 11; 11; 7.0 | **45; 42; 34** |
| 20 unindexed lookups by a dotted path | 6,677; 6,708; 6,718 | 343; 329; 350 |
| By a range in `$expr`, which scans for each input | 8,282; 8,541; 7,277 | 1,172; 1,214; 1,009 |
| 20 indexed lookups of the latest row before a time | 3.9; 3.2; 1.6 | 1.3; 1.0; 1.0 |
| First ten by a dotted array, after a `$in` on the index's first field | 13; 12; 4.0 | 0.35; 0.37; 0.36 |

| 200,000 documents | MongoDB | Underway |
|---|---|---|
| Count of 10,000 index entries | 4.4; 2.6; 4.1 | 2.8; 4.1; 2.7 |
| `distinct` on an indexed array that is often empty | 0.8; 0.5; 0.5 | **24; 29; 23** |
| `$elemMatch` with a range on a field of the elements | 0.6; 0.6; 0.6 | **31; 37; 27** |
| A `$or` with a branch that only a further `$or` bounds | 0.5; 0.6; 0.5 | **36; 36; 31** |

The last two scan the collection, and no hint helps. The `$elemMatch` needs to know which part of a path has held an array, and an index records only that some part
has. The `$or` needs a union inside a union. Neither has been built.

The large documents hold random text. As a control, one of 5 MB took 30, 8.8 and 28 ms with such text, and 5.7, 4.9 and 6.5 with one letter repeated. Why the contents matter is not
established. Copies were 36% of the profile, and the kernel's zeroing of pages 24%.

### Beside large requests

`tools/large_requests.py --documents 200000 --rate 3000 --seconds 9` ran three times on `5469101`. Three members of 2 cores shared one machine, with their data in memory, so these
figures leave out the network and disks of [the earlier runs](large-requests.md#measured). Each cell is the small requests' p99, in ms.

| Large request | Small reads | Small writes |
|---|---|---|
| None | 0.7; 0.6; 0.8 | 1.9; 1.5; 2.0 |
| Replace a 15 MB document | 0.8; 1.0; 0.9 | 2.0; 3.4; 4.0 |
| `insertMany` of 100,000 | 0.7; 1.1; 1.0 | 1.7; 3.2; 4.1 |
| `updateMany` of 30,000 | 0.6; 1.0; 0.8 | 1.7; 2.7; 2.5 |
| `deleteMany` of 100,000 | 0.8; 1.1; 1.0 | 2.9; 3.0; 4.2 |
| Find the 15 MB document | 0.5; 0.8; 0.7 | 1.3; 2.6; 2.1 |
| Find 100,000 invoices | 0.5; 1.1; 0.7 | 2.5; 3.6; 2.1 |
| Total every firm's invoices | 0.7; 0.6; 0.8 | 1.9; 1.8; 1.7 |

## A long `$or` in `$expr`

A `$or` of over 32 branches in `$expr` stayed one expression, and so scanned the collection if its branches tested different fields. Splitting every `$or` of up to 1,000 branches ended that, but
slowed those that one scan already served. So a long one is split only if no field is compared in every branch. The times are in ms, the least of up to seven on 20,000 documents, on two cores of a busy machine.

| Filter | MongoDB 7.0 | Before | Always split | Split if it spans fields |
|---|--:|--:|--:|--:|
| 40 equalities on two fields | 1.4 | 69 | 1.3 | 1.3 |
| 1,000 of them | 138 | 1,166 | 139 | 141 |
| 300 of them, the first five by `_id` | 7.0 | 4.9 | 10.7 | **9.9** |
| 1,000 on one field | 188 | 60 | 85 | 57 |
| The same, and an equality on `_id` | 8.2 | 3.8 | 9.8 | 4.0 |

The first five by `_id` of 40 equalities take **6 ms**, before and after, against MongoDB's 1.4. On 400 random filters of 32 to 120 branches, of which 210 ran as unions, all answers agreed with MongoDB's.

### A table for the clauses of an expression

That page was slow because the race tries the order of `_id` first, and each document then failed all 40 expressions. A plain wide `$or` has a table that finds the few clauses that a document may match. Expressions now enter that table
by their equalities, lists and closed ranges (`52f30422`). With the table, splitting every `$or` is better overall, and takes less code. It still costs about 4 ms at 1,000 branches where one scan would read little.

| Median ms of seven, one run, 20,000 documents, four cores of a busy machine | MongoDB 7.0 | Before | The table | The table, always split |
|---|--:|--:|--:|--:|
| First five by `_id`: 40 equalities on two fields | 1.9 | 3.6 | 2.3 | 2.0 |
| 40 closed ranges on two fields | 2.9 | 5.3 | 2.6 | 2.7 |
| 300 pairs of equalities | 18 | 38 | 37 | 5.0 |
| All matches of 1,000 equalities on two fields | 1,544 | 90 | 15 | 14 |
| 1,000 on one field, and an equality on `_id` | 19 | 2.8 | 3.0 | **7.2** |

The data behind the earlier 6 ms were not kept. Over seven new sets of data, the gain of 40 equalities on two fields was as low as 0.36x before, and is 0.70x to 1.7x now, in three runs each.
On 2,550 random filters, with arrays, nulls and collations, the results, counts and updates all agreed with MongoDB's.

Two kinds still **miss** the goal. A `$or` of 2,000 branches is not split, and its first five took 1,635 to 1,890 ms against MongoDB's 488 to 882. And the table cannot hold an open range, since an expression
ranks an array above every number. With 40 of those, two sets of data in six took 15 to 20 ms against 2.0 to 3.2. Charging a trial for the clauses that it must try (`99c35615`) took one of the two to
3.4 and 4.1 ms, and left the other at 17 and 21. It was taken back.
