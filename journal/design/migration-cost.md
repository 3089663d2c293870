# What a migration spends on a document

## The problem

A document cost each member about 13 µs, and the target for five members is 25. Less work also shortens a migration under traffic, since a job has only
what requests leave.

A profile of one idle member at `2d92c44` showed LZ4's compression at 26% of the time, and its decompression at 5%. Nearly all that LZ4 finds in invoices is
field names, and it finds them by hashing every byte.

## Options

20,000 invoices of 1 KB on one core of a busy machine. Times are in µs a document, and ranges are of two runs.

| Blocks | Way | Size, of raw | Compress | Decompress |
|---|---|--:|--:|--:|
| 8 KiB, as in tables | LZ4 | 0.708 | 2.8-3.1 | 0.44-0.47 |
| | LZ4 with acceleration 8 | 0.816 | 1.6-1.9 | 0.37-0.47 |
| | **By fields** | 0.725 | 0.9-1.1 | 0.22-0.24 |
| 32 KiB, as in runs | LZ4 with acceleration 8 | 0.729 | 2.3-2.5 | 0.58-0.61 |
| | **By fields** | 0.704 | 1.3 | 0.39-0.43 |
| | zstd, for capped disks | 0.462 | 7.2-8.5 | |

*By fields* (`96b0cd8`) walks the BSON and points each field at the last one with its name. The output is ordinary LZ4, so every release reads it. One block in 32
is compressed both ways, and text that LZ4's search does better on goes to the library.

RocksDB's table writer cannot take compressed blocks. So the writer that builds already had now makes every ingested table, Bloom filters included.

| Not chosen | Why |
|---|---|
| Runs without compression | Measured [earlier](migration-design.md#the-cost-of-a-document): it breaks the peak of 2.5x on disk |
| Compress each document once, against a dictionary | On paper. It saves one compression, now about 0.6 µs, and members of 0.4.0 could not scan such tables after a copy |
| No runs: scan the old copy once for each range that fits in memory | On paper. It halves the bytes written, but 3 million invoices already take 8 scans, and 2 TB would take thousands |
| One member sorts for all | [Built](migration-design.md#two-designs). It saves a quarter of the processor time and takes four times as long |

## A mistake that hid a cost

The profile showed almost nothing for moving the cache of values after the switch. The first plan after a switch no longer held the job, and interrupted it
within half a second. Only documents read lately stayed cached. `a4d7abd` lets the move end, which costs about 2 µs for each *cached* document, and
`59faf85` overlaps its waits for memory (18% of the profile before, 12% after). Below, the whole collection is cached, so this takes back about half of the gain.
At 2 TB it is negligible.

## Measured

`tools/migration_cost.py --members 1 --documents 3000000`, on a virtual machine of 4 cores. The releases took turns. Figures are µs a document.

| | To format 2 | Back to format 1 | Seconds, to format 2 |
|---|---|---|---|
| 0.3.1, which writes no columns and compares nothing | 13.3; 14.8; 14.6 | 11.4; 11.4; 12.1 | 12.1; 15.9; 16.8 |
| 0.4.0 | 14.4; 15.3; 16.7 | 12.5; 12.0; 11.8 | 13.0; 14.0; 15.4 |
| `59faf85` | 12.9; 12.5; 14.2 | 8.8; 9.2 | 11.1; 10.6; 12.5 |

One run back is missing. The tool ended early, and its message was lost; a repeat showed it failing on a folder that the comparison had just removed (`5ec07d9`).

Five members of 4 cores on one machine, with 1.5 million invoices (`3a750be`), spent **78, 55 and 51 µs** on the way to format 2, and **47, 49 and 47** on the way back.
The first run waited 32 s for its host. The target is missed.

## The cost with runs of documents

Shares of one member's profile at `a4d7abd`, and the µs that they make of the 9.5 that it used without the profiler:

| Kernel | Moving the cache | Copying and gathering | Compressing | Columns | Decompressing | Checksums | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 28% | 16% | 12% | 12% | 11% | 4% | 2% | 15% |
| 2.7 | 1.5 | 1.1 | 1.1 | 1.1 | 0.4 | 0.2 | 1.4 |

A member that sorts its own copy must move 3,100 bytes through the kernel, compress and decompress twice, and write columns. Those come to 5.3 µs before it
has made, sorted or copied an entry, and the target leaves it 5. No single function has over 10%.

## Runs of keys, for cached documents

A document that is in the cache of values need not travel through the runs. Since `0253e10` the scan writes its key in the old copy instead, and the
merge fetches it, eight at a time. That saves a compression, a decompression and half of the bytes written. `src/job/migration/reference.h` says why it is exact.

It applies only if a sample shows half of the collection in the cache, and the job has no rate limit. Otherwise too many documents would leave the cache before
the merge, and each would cost a random read. A restart empties the cache, so the merge then reads all of them that way. That was tested, but not timed.

| Choice | Outcome |
|---|---|
| Compare each document's key with the cached item's | Built first. It waits for memory twice, and took 10% of the migration |
| Trust the 8-bit tag in the cache's bucket | Kept. It is wrong for up to one uncached document in fifty, which is then read from its table |
| Scan the column files instead of the tables | On paper. It saves about 0.6 µs, but the comparison reads the same files, so a document that they lacked would be lost unnoticed |
| Fetch at the latest snapshot | On paper. Each ingest would need a flush first. The merge holds one snapshot instead |

`4b0d38b` also changed how the cache moves: a value gets its new key where it lies, instead of being copied twice.

Each change alone, in µs a document. One member of 4 cores had 900,000 invoices, and the builds took turns.

| | To format 2, after the load | Back | To format 2 again | Bytes moved, back |
|---|---|---|---|--:|
| `a8e933e` | 11.4; 14.1; 13.5 | 7.8; 9.3; 9.8 | 9.9; 9.5; 11.7 | 3,170 |
| New keys in place (`4b0d38b`) | 11.7; 12.5; 14.7 | 10.1; 10.6; 10.5 | 10.2; 10.7; 11.3 | 3,170 |
| And runs of keys (`b2e613c`) | 9.4; 8.0; 8.8 | 7.0; 7.3; 7.9 | 8.0; 8.0; 8.8 | 1,830 |

**New keys in place showed no gain in these totals,** and the way back was slower. In profiles the move fell from about 8% of the samples to 5%, which is less than runs vary.

Five members of 4 cores on one machine, with 1.5 million invoices, in turn. These are µs for all five.

| | To format 2, after the load | Back | Seconds, back | Peak disk: to format 2; back |
|---|---|---|---|---|
| `179c98f` | 74; 64; 55 | 47; 53; 50 | 10.0; 9.3; 8.9 | 2.51x to 2.61x; 2.11x to 2.14x |
| `b2e613c` | 40; 36; 35 | 30; 29; 29 | 4.5; 4.7; 4.7 | 2.39x to 2.40x; 2.00x |

The first migration also flushes the end of the load. That is 8% of its samples, and those documents are missing from the size that its peak is divided by. So the tool now migrates
to format 2 a second time, where runs of documents peaked at 2.13x to 2.23x.

## The roofline, and what remains

The target of 25 µs is **missed** by a fifth on the way back, and by more on the way to format 2. Shares of one member's profile on the way back, at `0253e10`, with 1.5 million
invoices of which about a quarter were not cached:

| Kernel | Columns | Compressing | The cache: fetching and moving | Copying | Decompressing | Checksums | Keys, sorting, merging and the rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 30% | 15% | 13% | 7% | 5% | 4% | 3% | 23% |

Any member that makes its own copy must read and decompress the old one, compress the new one, write its columns, and pass both through the kernel. That is about three fifths of the 5.9 µs that a
member spends, or 18 of the set's 25. The other 11 would have to fall to 7, and no function among them has more than 5% of the profile.

On the way to format 2, just after a load, the kernel took 44%. Clearing new pages for its cache was 27% of all samples, against 4% on the way back, when it reuses freed ones. The likely cause is that a
virtual machine pays for the first touch of each page. A collection that is not cached still costs [what it did](#the-cost-with-runs-of-documents).
