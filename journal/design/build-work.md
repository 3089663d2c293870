# Less work for each document of a build

## The problem

At full size a plain build cost 0.6 to 0.75 µs a document, where a stand-alone sorter takes 0.14. On capped disks it took six times the limit.
Most of both was that it [had no columns](column-files.md#every-short-field). This note is about what was left.

With columns, one member built `{firm, status, due}` over 25 million invoices of 200 bytes in about 330 ns each, on four cores of a busy machine.

| Part | ns, before | After |
|---|--:|--:|
| Decoding columns, and merging the scan's inputs | 42 | 32 |
| Making keys | 60 | 17 |
| Packing them into words | 33 | 38 |
| Sorting | 26 | 23 |
| Reading the sorted entries, and writing the run | 37 | 18 |
| Merging runs | 38 | 33 |
| Writing tables | 33 | 29 |
| The kernel, checksums and the rest | 60 | 70 |

These are single profiles, taken half an hour apart, so only the second and the fifth row differ by more than the noise.

Under 12,000 writes a second, a unique build spent 0.43 of its 17.2 core-seconds on the drain and 0.20 on the verdict. Younger tables and the side buffer did
not show in the scan or the merge. So those were left alone. What writes add is that requests keep taking the workers' cores.

## What each change gained

The same member and data, with the whole process's processor time for each document. Cells list every build. The machine was busy, and the versions ran
one after another and not in turn, so a difference under 15% means nothing. `tools/build_cost.py --document-bytes 200 --unique` measures the same.

| Version | Plain, ns | Bytes read; written | Unique, with `number`, ns |
|---|---|---|---|
| 0.6.1 | 535; 520 | 130; 15 | Not measured |
| Columns for every short field | 348; 298; 344; 308 | 14; 19 | 482 |
| Rows sorted as numbers | 263; 279; 282 | 15; 19 | 454; 457 |
| A prefetch in the sort's scatter, and keys compared in the pieces that were stored | 297 | 15; 19 | 410 |
| Planes on every disk, which was not kept | 292 | 12; 15 | 569, in a build that others starved |

The fourth row's two changes did not show through the noise. In profiles the scatter fell from 43% of the sort's samples to 24%, and the comparison's share did not
change. Deleting the pattern, described below, was not measured.

## Sorting rows as numbers

A row's values were decoded, written as a key, read back to be packed into a word, and read again at a random place after the sort. The buffer took 64 bytes
for each entry, and about twelve passes went over it.

| Option | Gain expected from the profile |
|---|---|
| Compute each word as its key is written, by a plan learned from the last buffer | 25 ns |
| Partition the buffer by sampled keys, and sort each part within the cache | 25 ns. The machine was bound by instructions as much as by memory |
| Move whole keys of up to 40 bytes in the radix sort | 45 ns |
| **Never write the key before the sort** | 85 ns. Only this one was built |

`RowBuffer` takes the numbers straight from the columns, a field at a time for 64 rows. A row becomes one word, and the rest of its key in 1 to 4 more. The sort
moves those records, so nothing is read at random afterwards, and the keys are made in order. Any row of another shape goes to the old buffer, and the two are
merged into one run. So the fast way needs to know nothing of arrays, nulls, mixed types or recent writes.

It replaced the *pattern* of `PlainEntry`, which served the same rows. It does not serve doubles or decimals, whose hints vary with the value, nor a key whose
unpacked part passes 30 bytes, a filter, a collation, or several indexes at once.

## Fewer bytes in runs

These are bytes for each entry, from blocks of real runs. Times are for each entry, to compress and to read back.

| Encoding | `{firm, status, due}` | ns | With `number`, unique | ns |
|---|--:|--:|--:|--:|
| Shared prefixes alone, as before | 12.8 | | 28.4 | |
| zstd, level 1 | 9.9 | 85 | 13.9 | 260 |
| Planes, in one zstd frame | 6.8 | | 10.7 | |
| Planes, each in its own frame | 5.9 | | 8.5 | |
| **Planes, each in the bits of its range** | **7.3** | 20 | **9.8** | 58 |

A *plane* is the bytes at one distance from the entries' ends. A run covers neighbouring documents, so its document keys and values are nearly constant there,
and digits take four bits. Text does better with zstd, so every 32nd block tries both. The times for zstd are from its own benchmark, and those for planes from profiles.

Planes were meant for every disk. But they save the kernel only about 1.2 ns a byte, which is a third of what they cost, and at the peak cores are the limit.
So they are used where background writes are limited to 128 MiB/s or less. Transposing sixteen entries at a time with vectors might change that.

A migration keeps zstd. Release 0.6.1 takes planes for damage, so they wait for set version 9.

**The index itself** is the larger part on a capped disk. Our own LZ4 was allowed to be 50% larger than the library's, to save time. On a slow disk it is
now allowed 15%. The unique index fell from 28.9 bytes an entry to 24.0, and the plain one stayed at 12.3.

One member of 2 cores had 10 million invoices, a loop device capped at 16 MiB/s each way, and 400 operations a second. Its tables, columns and runs were
evicted four times a second. Each row is one unique build, on a busy machine.

| | Seconds | Read, MB | Written, MB |
|---|--:|--:|--:|
| Runs in zstd | 41 | 451 | 489 |
| Planes, and the smaller index | 31 | 351 | 391 |
| The same, after a plain build and the dropping of its index | 40 | 535 | 558 |

Traffic read about 4 MB/s and wrote 0.9. The limit is the columns and then the index at what that leaves, about 7 + 15 s, so the second row is 1.4 times the
limit. The last row's extra bytes were not traced. A compaction is the likely cause. That plain build took 25 s, against a limit of 13.

## What stands in the way

The profile is flat: no function has a tenth. The stand-alone sorter writes no runs and no tables in RocksDB's format, and those are about 100 ns with the
kernel's part. Two steps are left, and both are large:

- **Merge the records, not the keys.** A run of packed words would be half the size with no compression, and a key would be made once, for its table. But each run
  has its own ranges and ranks, so the job would need one dictionary, kept in its checkpoint.
- **Decode columns straight into records.** Each value is now unpacked to 64 bits, stored as BSON with a slot, and read again, for about 45 ns in all.

On five machines at half the peak, a plain build of 50 million took 11 to 15 core-seconds, and a unique one 24 to 25. The workers waited for a core for 60% of the time,
while over a core was idle. So there the larger factor is now where they run, and not what they do.
