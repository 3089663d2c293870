# Building an index from columns

At 0.3.1 a build cost 1.1 µs and 793 bytes for each invoice. A patch that fed the same code from ready-made columns still cost 670 ns, and a
stand-alone prototype with no side buffer, checkpoints or ingest cost 140. So reading less was not enough: making keys, sorting, merging and
writing tables had to halve too. [Performance](../../docs/performance.md) has today's figures.

## Each change alone

One member on 4 cores of a busy machine, 1.5 million invoices in a memory file system, at `99b33a9` with one change switched off at a time.
Nine builds each, in turn. On that machine 0.3.1 took 1,330 to 1,440 ns. The noise is as large as the smaller gains, so the least counts too.

| | Least, ns | Median, ns | Bytes moved |
|---|--:|--:|--:|
| **Everything** | 327 | 405 | 21 |
| Keys from pruned documents, not from plain values (`store/indexes/plain_entry.h`) | 555 | 647 | 21 |
| Sorted eight bytes at a time, not packed (`sort/packing.h`) | 371 | 455 | 21 |
| Index blocks compressed by the library (`block_compressor.h`) | 359 | 491 | 21 |
| Runs written to files | 382 | 436 | 59 |
| Sort buffers of 4 MiB, not 8 | 324 | 456 | 21 |
| Sort buffers of 32 MiB | 402 | 547 | 21 |

**Packing.** The prototype knew its three fields and packed them into 128 bits. Ours learns from each buffer: a field takes the bits of its
range, or of its rank if it is long and has at most 2,048 values. Documents arrive in key order and the sort is stable, so the document key
needs no bits, and 64 are usually enough. A word that cannot hold everything still orders all but its ties, so there is one sort and not two.

**The merge.** A code held one byte of the key, apart from its run's number. Now it holds four bytes and the number, so a match is one
minimum. Keys are copied 32 bytes at a time, whatever their size. In profiles of the same build its share fell from 6.5% of 1,400 ns to 4.1%
of 1,170, or from about 90 ns to 50. It was not timed alone. Merging 20 million entries, three times each on that machine:

| Runs | 32 | 256 | 2,048, as at 2 TB |
|---|--:|--:|--:|
| ns an entry | 41-49 | 74-85 | 153-242 |

**Compression.** A third of a short entry is RocksDB's constant tag, and we know where each one is. Pointing each tag at the one before
made 13.7 bytes an entry, against the library's 12.3. Pointing it at the last tag that was followed by the same four bytes came within 6%.
On keys such as e-mail addresses the library finds much more, so every 32nd block tries both.

**Runs in memory.** A run is written so that a crash need not repeat it, but a scan that ends within one round is cheaper to repeat.
The first design (`2da6408`) wrote held runs out once the merge outlasted a checkpoint. On a slow disk that could take far longer than the
10 s that a crash may cost. Now (`d9fad24`) checkpoints list their documents as still to scan, as after a damaged run. A collection that takes
longer to scan gains nothing from this.

**An existing index as the source** was built (`6dba2f6`) and taken out again (`5fac5e9`). It read the index's tables directly, moved the
fields of each key, and sorted with the document key as one more field. With `{firm, status, issued, due}` ready on 4 million invoices,
on a busy machine, three builds each in turn:

| New index | From columns, ns | Bytes | From the index, ns | Bytes |
|---|---|--:|---|--:|
| `{firm, status, due}`, nearly in the old order | 388; 323; 282 | 22 | 227; 277; 281 | 32 |
| `{due, status}` | 295; 373; 385 | 20 | 336; 370; 386 | 33 |
| `{issued}` | 185; 213; 219 | 10 | 268; 299; 329 | 21 |

A prototype had read an index in 16 ns, against 59 for columns. But columns have since become as cheap, and their keys arrive in document
order, which saves the sort a field. The index also serves only a scan that ends in one round. An update can move an entry from the
unread part to the read part without changing the new index's key, so no side record would repair the gap. Its ranges cannot be read at
different snapshots, and so cannot be checkpointed.

## Closer to the roofline

At 0.4.0 an invoice cost 0.34 µs, and the stand-alone prototype 0.14. At `178b7d8` it costs 0.275 (0.245 to 0.319 in five builds), where 0.3.1
took 1.20 (1.09 to 1.28) in turn on the same four cores.

The machine was busy, and times of one binary varied by a third, so the changes were not timed alone. `fc75fa9` and `bcea1ed` together took the median
of nine builds from 398 ns to 301. The rest of the evidence is profiles.

| Change | What the profile showed |
|---|---|
| Hide the merge's minimum from the compiler (`fc75fa9`) | GCC had turned the "branch-free" match into a swap behind a branch. That had 45% of the merge's samples |
| Copy a key's suffix from its source (`fc75fa9`) | Both writers read a key back just after storing it in parts, which stalls. That had a fifth and a third of their samples |
| Write common keys inline (`bcea1ed`), step through a group without the merge (`ed522fb`), and make up to 64 rows in one loop (`69cd6ee`) | About 400 instructions for each row. With the last of these, making entries fell from about 3.4 times the merge's samples to 2.1 |
| Prefetch later rows, and keep values in registers (`5cee02d`) | Under traffic, requests push a group out of the core's cache, which was a third of the row loop. Another stall was a quarter |
| Keep our own compression of index blocks up to 15% larger, not 6% (`69cd6ee`) | The library took 10% to 15% of builds with ObjectIds. Their bytes did not change, so it still does |

**Arrays** are now expanded in the columns themselves (`bcea1ed`), and a document is not rebuilt. Equal keys are left for the sort to drop. Positions,
parallel arrays and whole subdocuments still go the general way. `{items.sku}` fell from 0.81 of 0.3.1's time to 0.43, and
`{interests, lastLogin}` from 0.66 to 0.42. What is left is flat: no function has a sixth.

Wrong guesses:

- Copying from the source first made writing runs slower, at 13% against 3%. The padded copy reaches into a cache line that was not prefetched.
- With a cheaper merge, smaller sort buffers should have won. At 40 million invoices, buffers of 62, 16, 8 and 4 MiB took 318, 369, 348 and 408 ns
  in one round and 269, 310, 394 and 453 in another. More runs are consolidated, and move more bytes.
- A slip in decoding columns gave wrong dates. The first real build noticed in its sample, and finished from the documents.

## Shapes that it was not tuned on

`--odd-shapes --documents 250000`, on a busy machine. Medians of three builds, each of which passed `validate`. Each release is given as a
share of 0.3.1's time in the same run.

| Index | What it has | 0.3.1: µs | Bytes | 0.4.0 | `5cee02d` | Bytes |
|---|---|--:|--:|--:|--:|--:|
| Shipments `{parcels.barcode}` | An array of subdocuments | 2.09 | 724 | 0.78 | 0.62 | 84 |
| `{scans.depot, scans.at}` | Two fields through one array | 3.26 | 793 | 0.88 | 0.50 | 99 |
| `{carrier, parcels.labels}` | Arrays within those | 2.88 | 669 | 0.90 | 0.53 | 48 |
| `{parcels.insured}` | Decimal128 | 2.56 | 712 | 0.97 | 0.46 | 63 |
| Pages `{url}` | 80 bytes, and a string as `_id` | 1.57 | 1,711 | 0.59 | 0.64 | 156 |
| `{language, title}` | Prose of up to 200 bytes | 2.26 | 1,886 | 0.96 | 0.82 | 1,561 |
| `{digest}` | Unique; 64 random digits | 1.79 | 1,720 | 0.43 | 0.52 | 161 |
| Records `{code}` | Six types, among 120 optional fields | 1.62 | 880 | 0.93 | 0.89 | 797 |
| `{f90, f7}` | Two of those fields | 2.80 | 881 | 0.95 | 0.92 | 797 |
| `{extra.KEY}` | Sparse; a rare key of a map | 1.28 | 798 | 0.87 | 0.79 | 750 |
| Reports `{owner, updated}` | Partial; up to 16 KB | 1.13 | 2,244 | 0.49 | 0.31 | 31 |
| Readings `{sensor, at}` | Under 100 bytes | 0.85 | 109 | 0.58 | 0.64 | 55 |
| **Geometric mean** | | **1.87** | **885** | **0.75** | **0.61** | **175** |

These were chosen to be hard, and they miss the target of half the time. Five of the twelve have no column and read the tables. A record is
nothing but short values, so a budget of 12% cannot hold them all, and the costlier ones are left out. More columns would break the limit on
disk. Reading such a row is bound by LZ4 or by the walk over its names, which took 45% of `{f90, f7}`.

In format 2, a million invoices took 0.28 µs and 27 bytes, where 0.3.1 took 1.12 and 821. The ten usual indexes, with 600,000 documents, took 0.44 µs
and 30 bytes against 1.32 and 927.

## What remains

**Small machines: live in 19 s, against a target of 10.** The roofline there is 14 million times 0.34 µs, or 2.4 s on two cores, and about
2 s of a capped disk. With no traffic the four followers took 2.1 to 2.9 s. Under 4,000 operations a second most took 7 to 9 s, but the leader
and sometimes one follower took 20 to 44. We sampled the workers in one such build. The leader had no idle time, a sixth of it was taken by its
host, and each worker waited for a core three to four times as long as it ran. On two slow followers the workers were asleep while 40% of
the machine was idle, which is what the scheduler does while requests are slow. So what remains is the share that a build is given, and the 10 s
that a leader waits before it hands over. [Later work](small-machines.md) found another cause, and met the time.

**Under writes: 0.43 µs, against a target of 0.35.** That is the median of four builds at `178b7d8` under 5,000 writes and 25,000 reads a second, on
a busy machine; they ranged from 0.07 to 0.45, since the traffic's own 2 cores are taken off by a control. Bytes are 21. The roofline is the idle
build's. By thread, with the same control, three builds each:

| ns a document | Workers | Flush | Warming pages | Requests, log and apply | All |
|---|---|---|---|---|---|
| A build begins with a flush (`ed522fb`) | 316; 266; 332 | 121; 108; 126 | 96; 48; 32 | 87; 46; 70 | 627; 471; 556 |
| It reads the memtables and does not flush (`c02d4db`), with the row loop (`178b7d8`) | 311; 323; 304 | 0 | 63; 36; 38 | 23; 15; under 0 | 402; 377; 119 |

The last figure is low because its control was disturbed. Young tables and memtables are not what remains: merging them has 7% of the workers' samples,
and reading their rows under 1%. The workers are slower than when idle because they share cores and caches with requests. The page warmer
probably replaces the 60 MB that held runs take.

**At ten times the size** nothing hangs. Earlier attempts had met two other things. Retention trimmed 256 MiB and then waited seconds for a
flush, so during a load the log grew to 11 GB and filled the disk (fixed in `6488e3e`). And `build_cost.py` waits up to ten minutes for the compactions
that follow a load, which use one core, and then validates each index for about a minute. With 40 million invoices of 250 bytes, on another virtual
machine, with a member of 4 cores, `bcea1ed` took 0.38 µs (0.34 to 0.44) and 38 bytes, and all three indexes passed `validate`. At `ed522fb` four builds
took 0.27 to 0.37. Invoices of 1 KB did not fit that machine's disk.

## The sample

A check costs a seek in every level, so a fixed share of documents would cost a capped disk seconds. Gaps start under 256 documents and grow to
250,000 on average. The scan may read an older state than the check does, so a difference counts only if it stays at one snapshot. This finds a
systematic fault at once. It would miss a rare one, which is left to the columns' checksums and to `validate`.

## Very large keys

Peak rise of the resident set, under a budget of 512 MiB, on 8 cores:

| | 0.3.1 | `d9fad24` |
|---|--:|--:|
| Eight documents, each with 2,000 keys of 30 KB | 1,646 MiB | 454 |
| One document with an `_id` of 8 KB and 99,000 keys | 2,191 MiB | 247 |

A document's entries may now fill several runs, and only one worker at a time makes keys past an eighth of its memory.

## Planted bugs

| Bug | Caught by |
|---|---|
| A sparse index looks only at its first field | `ColumnsTest.AnyIndexOverAnyDocuments…` |
| The scan leaves out a partial filter's paths | The same. Its tables were at first too small to have columns |
| A hint ignores the order of the document's fields | **Missed**: every index in that test ended in a missing field. Caught since |
| Ties are left alone one byte too early | `SortBuffer.PackedFieldsSortAsTheirBytesDo` |
| A checkpoint forgets the documents of held runs | Two tests of crashes in `columns_test.cc` |
| A document that fills several runs is a source of the last alone | `OneDocumentsEntriesAreSplit…` |
| In columns: parallel arrays are expanded; an empty array gives null; the wrong field is marked multikey; an array in an array is taken for missing; a position is taken for a name; 1 and 1.0 count as two keys | `ArraysInColumnsGive…`, and `AnyIndexOverAnyDocuments…` |
| The row loop ignores the order of fields; it passes a key that a younger table has | `AnyIndexOverAnyDocuments…` |

A crash still costs little. A build limited to 10,000 documents a second was killed three times, and redid 0.1, 0.8 and 0.4 s of work. It passed `validate`.

## Release 0.4.0 beside 0.3.1

At `7f47788`, on a 32-core AMD EPYC virtual machine, with the releases in turn.

### The cost for each document

One member of 4 cores, with 4 million invoices. `tools/build_cost.py` counts the whole process's
processor time and its bytes read and written. Every index passed `validate`. Cells give the median and the range of three builds.

| | 0.3.1: µs | Bytes | Live, s | 0.4.0: µs | Bytes | Live, s |
|---|--:|--:|--:|--:|--:|--:|
| Idle | 1.16 (0.89-1.21) | 793 | 1.26 | 0.338 (0.333-0.341) | 20 | 0.41 |
| `--updates 5000` | 0.91 (0.83-1.21) | 820 | 3.37 | 0.62 (0.34-0.85) | 52 | 2.20 |

- The second row is rough. It takes off the cost of the traffic, 30,000 operations a second, as measured in the five seconds before. One
  build's bytes so came out below zero. Its data was in a memory file system, and other benchmarks ran on other cores.
- A build of this size keeps its runs in memory. One whose scan takes over three seconds writes them and reads them back, for about 60 bytes in all.
- Other virtual machines gave less, at `d9fad24`. With 2 million invoices, two took 0.34 and 0.51 µs where 0.3.1 took 0.84 and 1.28. With 1.2
  million, a third took 0.43.
- Ten times the size is **not measured** for this release: its loads filled the disk or passed the time limit. Release 0.3.1 took 1.08 µs at 20
  million. The nearest figure is that idle members of 2 cores built `{firm, issued}` over 14 million in 2.1 to 2.9 s, which is at most 0.42 µs.

### Ten indexes over other shapes

`--shapes --documents 1000000`, with the data in a memory file system and other benchmarks on other cores. Medians of three builds, each
of which passed `validate`. Orders and events have ObjectIds as `_id`, and users UUIDs.

| Index | What it has | 0.3.1: µs | Bytes | 0.4.0: µs | Bytes |
|---|---|--:|--:|--:|--:|
| Orders `{customerId, createdAt}` | ObjectIds; descending dates | 1.11 | 826 | 0.57 | 41 |
| Orders `{items.sku}` | 3.5 keys a document | 2.59 | 922 | 2.11 | 59 |
| Orders `{total}` | Decimal128 | 1.30 | 815 | 0.52 | 22 |
| Orders `{coupon}` | Sparse | 0.72 | 739 | 0.15 | 6 |
| Orders `{createdAt}` | Partial | 0.68 | 735 | 0.21 | 7 |
| Users `{email}` | Unique; long strings | 1.42 | 1,092 | 0.76 | 75 |
| Users `{address.country, address.city, age}` | Nested fields; mixed types | 1.26 | 1,018 | 0.50 | 52 |
| Users `{interests, lastLogin}` | 3 keys a document; nulls | 2.95 | 1,209 | 1.95 | 112 |
| Events `{tenant, type, at}` | Beside a free-form map | 1.04 | 968 | 0.44 | 25 |
| Events `{session}` | UUIDs | 0.92 | 951 | 0.36 | 19 |
| **Geometric mean** | | **1.25** | **916** | **0.55** | **29** |

An index over an array gains little processor time. Most of its cost is for each key, and its keys are made the general way.

### Five small machines with capped disks

Each member has a virtual machine of 2 cores and 8 GiB, 14 million invoices, and a disk capped at 125 MiB/s each way. The column files were
dropped from the kernel's cache every ten seconds. Release 0.3.1 ran at the same time on five other machines. Underway is at `d9fad24`.

```sh
underway bench --uri URI --documents 14000000 --reuse --balance --rate 4000 --warm-up 10 --seconds 20 --job index --after 3 --no-audit
```

| | Live, s | The leader, s | Followers, s | Read p99 before → worst 10 s, ms | Write p99, ms | Longest write pause, ms |
|---|--:|--:|---|--:|--:|--:|
| 0.3.1, run 1 | 74.2 | 74 | 61, 66, 67, 71 | 19.2 → 50.2 | 36.9 → 111 | 51 → 64 |
| 0.3.1, run 2 | 75.7 | 89 | 65, 66, 66, 66 | 20.0 → 25.3 | 58.9 → 102 | 50 → 123 |
| Underway 1 | 18.5 | 44 | 7, 8, 8, 9 | 6.8 → 11.4 | 18.7 → 43.5 | 38 → 59 |
| Underway 2 | 20.7 | 21 | 9, 13, 16, 38 | 14.1 → 15.5 | 38.9 → 42.5 | 46 → 50 |
| Underway 3 | 19.2 | 20 | 8, 8, 9, 29 | 13.3 → 16.6 | 38.9 → 42.5 | 37 → 51 |

No answer was wrong and no request failed. These indexes were not checked with `validate`.

In two runs a majority had the index within 10 s. But the leader's cores are the busiest, so pacing leaves its build the least.
An index is live only once the leader has it, or has handed over after waiting 10 s more. With no traffic and no cap, the followers built
another index in 2 to 3 s.
