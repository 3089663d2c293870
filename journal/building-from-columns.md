# Building an index from columns

At 0.3.1 a build cost 1.1 µs and 793 bytes for each invoice. A patch that fed the same code from ready-made columns still cost 670 ns, and a
stand-alone prototype with no side buffer, checkpoints or ingest cost 140. So reading less was not enough: making keys, sorting, merging and
writing tables had to halve too. [Performance](../docs/performance.md) has today's figures.

## Each change alone

One member on 4 cores of a busy machine, 1.5 million invoices in a memory file system, at `99b33a9` with one change switched off at a time.
Nine builds each, in turn. On that machine 0.3.1 took 1,330 to 1,440 ns. The noise is as large as the smaller gains, so the least counts too.

| | Least, ns | Median, ns | Bytes moved |
|---|--:|--:|--:|
| **Everything** | 327 | 405 | 21 |
| Keys from pruned documents, not from plain values (`store/plain_entry.h`) | 555 | 647 | 21 |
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

**An existing index as the source** was not built. A prototype read one in 16 ns, against 59 for columns. But its entries do not come in
document order, which the packed sort, the skipping of the side buffer and the redoing of a lost run all rely on. In the table above,
sorting without that order and packing costs about what the reading would save. That is an estimate, not a comparison of two built designs.

## What remains

**Small machines: live in 19 s, against a target of 10.** The roofline there is 14 million times 0.34 µs, or 2.4 s on two cores, and about
2 s of a capped disk. With no traffic the four followers took 2.1 to 2.9 s. Under 4,000 operations a second most took 7 to 9 s, but the leader
and sometimes one follower took 20 to 44. We sampled the workers in one such build. The leader had no idle time, a sixth of it was taken by its
host, and each worker waited for a core three to four times as long as it ran. On two slow followers the workers were asleep while 40% of
the machine was idle, which is what the scheduler does while requests are slow. So what remains is the share that a build is given, and the 10 s
that a leader waits before it hands over. [Later work](small-machines.md) found another cause, and met the time.

**Arrays.** The two indexes over arrays cost 0.8 and 0.7 of what they did. A profile of one is flat: expanding the array, sorting, merging and
compressing each take under a sixth, and all are paid for each key. Columns could hand over an array's elements as plain values too.

**Under writes** the cost is 0.34 to 0.85 µs. A build begins with a flush, and reads as rows what is in memory or in very small tables. We did not
profile it, and the measure is too rough to tell those from the traffic's own changes.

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
