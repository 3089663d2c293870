# Building an index from columns

At 0.3.1 a build cost 1.1 µs and 793 bytes for each invoice. A patch that fed the same code from ready-made columns still cost 670 ns, and a
stand-alone prototype with no side buffer, checkpoints or ingest cost 140. So reading less was not enough: making keys, sorting, merging and
writing tables had to halve too. [docs/build-speed.md](../docs/build-speed.md) has today's figures.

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
that a leader waits before it hands over. No second design was built for this.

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
