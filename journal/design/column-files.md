# Column files

## The problem

A build read 750 bytes of each invoice to get about 12, and spent 0.6 µs or more on decompressing them. On data larger than memory that read was
the whole build: 88 s for 14 million invoices on a capped disk, where one pass over the store takes 81.

Earlier prototypes had compared places to keep columns. Inside the table's blocks they made point reads 70% slower, and a second column family
made puts 70% slower. A file beside each table left point reads alone, so that is what was built (`5ed3789`). Those prototypes covered only
top-level scalars of one shape. What follows is what real shapes needed.

The roofline for a scan of three fields is their entropy, about 6 bytes, and some 10 ns to unpack. The rest is the merge and the calls for each row.

## Decisions

**A scan gives a document.** It could have given typed vectors, but then index keys, filters and expressions would each need a second definition
for arrays, positions and missing fields. Instead a scan rebuilds the document, cut down to its paths, and the existing code reads that. `Plain` is
the one shortcut, for rows that meet no array. It is two to four times cheaper than rebuilding.

**A tree of columns, not a dictionary of shapes.** One skeleton for each distinct shape is simple, but twenty optional fields make every row its own
shape. So each path has runs of types, and a missing field costs nothing to write. The order of fields still matters, to equality of subdocuments and
to index hints. Storing each field's position would change with every optional field before it. A field keeps its *rank* instead for as long as that
stays above the previous field's, and ranks settle after a few rows.

**No sequence numbers.** The plan was to store every version with its sequence number. But a table is either wholly older than a snapshot, and then
only its newest versions matter, or it was written during the scan, which is rare. The second kind is read as rows. This also settles ingested tables,
whose records all say 0: the table's own metadata says whether a snapshot sees it. The store has no range deletions.

**A budget, not every path** ([until 0.7.0](#every-short-field)). By their sizes, an invoice's short values would come to over a quarter of its table, and the limit was 12%. So each group
keeps the cheapest columns that fit 12% of its own table bytes. Cost is weighted by length and by the number of words, so that a UUID or an e-mail
address outranks a street. What did not fit is not even walked in the next 31 groups. The price is visible in the benchmark: `lines.sku`, five random
codes of 41 bytes in all, has no column, and neither has the temperature of an 86-byte reading.

**Maps.** A column for each of thousands of keys would cost more in directories than in data, and storing the rest verbatim would break the budget.
Each field without a column leaves two bytes of hash instead. A scan for a rare key then fetches only the documents that may hold it: 80 bytes a
document on the events, against 1,290 for rows.

**Memtables are read directly.** RocksDB can iterate over memtables alone, but hides their tombstones, which must hide rows of columns. The memtable
is our own tree, so the scan notes which trees an iterator opens and keeps that iterator as its pin.

**The pin is now exact.** RocksDB lists a new table a moment before it shows it to iterators, so the earlier scan could list a table that it had not
pinned. Its size estimate uses what iterators see, and is exact for whole tables. The listing is retried until the two sums agree, and is then kept,
since listing 4,000 tables holds the lock that apply needs.

**Groups are shared between ranges.** One group of a young table spans many of a build's ranges, and there are up to twelve such tables. Each range
would decode all twelve again, so a source keeps the last three groups of each level that a range has cut.


## The price

The target was peak throughput within 5%, disk within 12%, and point reads unchanged. [The last section](#what-they-save-and-cost) has the
figures for four shapes, at `63c194a`. Disk is met by construction. Reads by `_id` took 8 to 20 µs with and without columns, in no consistent order.

The prototypes had suggested 7% to 16% more time for flushes and compactions. It is 20% to 60% on 1 KB documents, probably because they walked only top-level
values, and an invoice has about fifty in all. The floor is one pass over every value, where LZ4 makes one over every byte. In profiles of flushes, with LZ4's time as 1:

| Design | Taking documents apart | Each change |
|---|--:|---|
| The library's iterator, and two passes over each array (`5ed3789`) | 0.70 | |
| Compare each name with the expected one in two words, branch on the type once, one pass (`4803bf8`) | 0.31 | On two quiet machines, a load's upkeep fell from 15.2 to 11.3 µs and from 12.8 to 12.0 |
| XXH3 in place of `std::hash` for names and dictionaries | | Hashing fell from 0.13 to 0.07 on the events |

Encoding adds about 0.25 for invoices, most of it zstd.

**In steady state**, two lone members ran side by side on one virtual machine of 8 cores, one with columns and one without (`69cd6ee`). Each had 2 cores
and 2 million invoices, under a closed loop of half writes, which is each member's mix in a set. There were four rounds of 200 s on the same data, so
each member took about 12 million writes. They changed cores each round, because one pair of cores was up to a quarter faster.

| | With columns | Without |
|---|---|---|
| Operations a second | 33,400; 31,400; 27,200; 34,900, mean 31,700 | 34,700; 28,100; 31,000; 27,500, mean 30,300 |
| Flushes and compactions, of about 1,650 s of processor time | 159 s | 131 s |
| Reads alone, a second, after each round | 53,200; 52,700; 43,000; 70,600, mean 54,900 | 65,600; 40,400; 57,000; 58,800, mean 55,400 |
| Column files, as a share of the tables | 10.2% to 10.4% | |

The rates show no price within that noise. The threads' time does: 1.7% of the member's.

**A bulk load pays most**, since a third of it is flushing. On 2 cores, 3 million invoices took 31.7, 29.3 and 25.6 s, where 0.3.1 took 28.1, 25.1 and 21.8
in turn: 16% longer. Flushes took 18.5 s of that against 12.4. In a profile of them LZ4 has 50%, the walk over the values 18%, zstd 8% and packing
numbers 4%. This was not cut. Dropping prose would save about a fiftieth of the load, and lose the columns of titles and addresses. Leaving
columns for later would save all of it, but an index is most often built just after a load.

Two earlier attempts at the peak failed:

- Five members on each of six 8-core machines, with and without columns in turn. Every set ended early with about 7.8 GB on its disk, with columns or
  without, and gave no rate. The likely cause is that the disks were full.
- Two sets side by side on one oversubscribed machine, 300,000 invoices, 96 MiB of cache, closed loop for 60 s, three times. They served 14,973, 14,607
  and 15,888 operations a second with columns, and 14,587, 15,213 and 15,007 without, at 194, 200 and 194 µs against 202, 193 and 197. Each set used
  only three of its twelve cores, so this was no peak. It does give the disk: 2,280, 2,270 and 2,254 MB against 2,145, 2,115 and 2,139.

The best evidence is a profile of five such members at 8,000 operations a second. Columns and zstd were 3.5% of all samples, and flushes and compactions
17%. Requests get cheaper as the rate rises, so at a true peak the share may pass 5%.

In the first version the readings' `sensor` and `at` fitted their budget of 5 bytes, and took 56 ns. At `63c194a` they do not. The likely cause is the new
weighting (`51050ac`), which no longer puts short numbers ahead of identifiers, but that was not isolated.

## Wrong guesses and bugs

- The first budget came from the table's offset, which moves a block at a time. A short group saw no bytes at all, dropped everything, and that choice
  stuck for 31 groups. A choice now sticks only if it rests on 32 KiB or more.
- Discarding a damaged file first marked its table uncovered and then removed the file. Upkeep slipped between, found the index sound, and counted the
  table as covered again. The damage test caught it.
- Orphans were removed before RocksDB opened. It then deletes tables that a crash left unlisted without telling its listeners, so their columns stayed.
  The power-cut test caught it.
- Encoding a group held a core for milliseconds, where other upkeep yields every 200 µs. It now yields between lists and every 32 KiB of text (`51050ac`).
- Upkeep first stopped only at 1 GiB of free disk. After an upgrade that could have left a member of 2 TB no room to compact (`bc2be8a`).

## Planted bugs

Each was planted alone, in a build that was never committed. All 16 were caught.

| Planted | Caught by |
|---|---|
| Ranks ignored; −0.0 stored as hundredths; fields without a column taken for absent; positions in arrays not followed; a cut array taken for whole; a repeated name unmarked; a dictionary entry keeps its first type | `ColumnsMeanWhatDocumentsMean` |
| A column's checksum is not checked | `NoDamageGoesUnnoticed`, by a crash |
| Columns of a table newer than the snapshot are used; tombstones are left out of columns | `AgreesWithACursorWhateverHappensToTheStore` |
| A memtable's later writes are seen; a scan forgets where its last group ended | `ThreadsShareASourceWhileWritesFlushesAndCompactionsGoOn` |
| A retired item of a layer is shown; the older version wins a tie | `SeesALayerUntilItHasSettled` |
| A file is not bound to its table | `AFileThatIsDamagedLostOrAnothersCostsOnlyTimeAndIsWrittenAgain` |
| A table that was ingested after the snapshot is seen | `ATableIngestedOverAnotherIsNotSeenByAnEarlierSnapshot`, written for it |

## What they save and cost

```sh
make programs && cmake --build build --target columns_bench
TMPDIR=/a/disk build/columns_bench --shape orders --documents 1000000 --updates 600000   # and with --no-columns
```

This drives one store, with no network or log, on AMD EPYC virtual machines of two cores. Scans run after the random updates, so many documents have
two versions. Figures are for each document, and ranges are over one to three machines.

| Shape | Paths | From tables | From columns | Disk for tables | Processor for flushes and compactions |
|---|---|---|---|---|---|
| Invoices, 1 KB | `firm`, `status`, `due` | 610-630 ns, 1,039 B | 101-105 ns, 10 B | +10.4% | +30% to +49% |
| Orders, 1 KB, with ObjectIds, UUIDs and decimals | `tenant`, `state`, `createdAt` | 890 ns, 1,166 B | 114-148 ns, 7 B | +9.9% | +60% |
| Events, 1 KB, with random ids and a map of 5,000 keys | `user`, `at` | 720-1,020 ns, 1,455 B | 149-177 ns, 31 B | +9.6% | +22% to +63% |
| Readings, 86 B | `sensor`, `at` | 180-230 ns, 59 B | No gain: they do not fit | +9.0% | +4% to +40% |

Before the updates, the invoices' scan takes 47 ns and 7 bytes. A path through an array takes 110 to 270 ns. The invoices' `lines.sku` does not fit, and
is read from the tables. Reads by `_id` never touch a column file.

Flushes and compactions are a small part of a member's work. In a set of five under the benchmark's mix, writing columns took 3.5% of the processor
time, and the members' directories were 5% to 7% larger.

At peak they cost 3% in the median, and 11% in the worst of three pairs of runs. Five members of 4 cores served 332,000, 386,000 and 368,000
operations a second with columns, and 373,000, 397,000 and 380,000 when built with `ColumnOptions::kNoTable`. That is
`tools/peak.py peak --cores 4 --documents 1000000 --seconds 20` on a 32-core EPYC machine, too short a run for compaction to settle.

After an upgrade, an idle member of two cores wrote the columns of 4 million invoices (3.2 GB) in 7 s.

## Every short field

**The problem.** At full size no build of 50 million invoices of 200 bytes used a column file. Such an invoice takes 120 bytes of its table, and 12% of that
left out `due`. A small document with a random id had no columns at all, since its keys alone passed the budget. A share is the wrong rule: the smaller
the document, the more of it is short values, and the more documents a terabyte holds.

| Option | Why not, or what it gave |
|---|---|
| A larger share | At 45% it would serve these shapes, and fill the files of large documents with prose |
| A least number of bytes for each row | It keeps prose in small documents, and still drops fields from wide records |
| Learn from the indexes that users build | The first build, which is the one that matters, has no columns |
| **Short values always, and the share for the rest** | Chosen. The size has no fixed bound, but the files give way on a full disk |

*Short* is a mean of up to 64 bytes, or 32 for three or more words. An array of such values counts up to 72 stored bytes a document, so that a list of codes has a
column and a vector does not. Anything that costs 8 bytes for each document that has it, or 2 for each row, is kept too. A group of under 16 rows keeps to the
share or has no columns, since a table of many tiny collections would otherwise be mostly directories.

**Paying only for what is lacking.** A value without a column is only in the table, so the least that a scan can read is the blocks that hold one. A dropped
column now keeps its runs, with every type changed to *unfit*. That needed no change in the reader. If most rows have the field, the column is left out as before.
The gain is small unless the field is rare or clustered. With prose in 2% of the payments, the scan still read every block of 16 KB, though in 252 ns and not 372.
That is why rare fields are now kept, whatever their length: the same scan takes 92 ns and 24 bytes.

**Ids.** The column of `_id` repeated the group's keys. An ObjectId, a string or a binary that ends its key now stores only its size. That saves 17 bytes for
a UUID. The events' files fell from 8.2% to 6.6% with it, though they gained columns.

**Old files** have the same layout, so they are read until upkeep has replaced them. Taking them for damaged would have left a member of 2 TB without columns for
hours after its upgrade. An idle member replaced those of 25 million invoices (3 GB) in 12 s.

Each cell gives 0.6.1 and then this design, from `columns_bench --documents 1000000 --updates 600000` in a memory file system. Scans follow the updates.

| Shape | Paths | Scan, bytes | Scan, ns | Files, % of the tables | Bytes written for a load | For an update |
|---|---|--:|--:|--:|--:|--:|
| Invoices, 200 B | `firm`, `status`, `due` | 196; **11** | 348; 99 | 10.8; 22.1 | 171; 187 | 120; 135 |
| Payments, 208 B, nested, with UUIDs as ids | `account`, `at` | 183; **36** | 431; 155 | 0; 37.3 | 147; 201 | 184; 252 |
| Readings, 86 B, with ObjectIds | `sensor`, `at` | 60; **5.5** | 221; 63 | 8.7; 41.2 | 62; 81 | 38; 48 |
| Records, 786 B, of 120 optional fields | `f90`, `f7` | 1,109; **8.3** | 1,930; 137 | 10.8; 42.3 | 1,533; 1,969 | 727; 933 |
| Invoices, 1 KB | `lines.sku` | 809; **41** | 684; 232 | 10.1; 19.6 | 1,492; 1,620 | 2,147; 2,331 |
| Orders, 1 KB | `tenant`, `state`, `createdAt` | 5.5; 5.5 | 79; 80 | 9.7; 9.5 | 1,595; 1,593 | 2,375; 2,371 |
| Events, 1 KB | `user`, `at` | 24; 24 | 50; 74 | 8.2; 6.6 | 2,081; 2,052 | 3,061; 3,018 |

Flushes and compactions took this much processor time for each document of the load: 1,960 and then 2,080 ns for small invoices, 2,080 and 3,140 for payments,
1,620 and 1,700 for readings, 15,200 and 21,700 for records, and 9,650 and 9,900 for large invoices. Each is one run.
The machine was busy, so times are rough, and bytes are exact. Of the payments' 36 bytes, about 22 are their random keys, which every scan needs.
