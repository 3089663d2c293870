# Ending a build: the drain and the verdict

## The drain

The drain has one thread, and takes turns with apply. Under load it did 60,000 records a second, which is less than the peak writes.

| Option | Outcome |
|---|---|
| Write to the index from the start, and put the merged tables beneath | Not built. RocksDB 7.8 is meant to ingest behind only with universal compaction |
| Merge every side buffer into tables, in level 0 | Not built. Ingested tables there have sequence numbers inside a memtable's, and we merge small tables of that level by hand |
| **Merge a large one into tables, above the first** (`bf37d2f`) | Chosen. A pass took 0.43 s of processor time on four threads, for over 400,000 records. The steps take about 1.7 µs each |
| **Steps of 512 records and not 128, each begun on an idle core** | Chosen for the rest |

A pass needs a flush before its tables go in, since they must not be ahead of the store. It also leaves tables one level higher, which a small store would
then seek in for good. So a buffer of under 400,000 records is only drained. A build that needed no pass now ends without a flush, however long it took.

On one member of 8 cores with 12 million cold invoices and 20,000 writes a second, the drain took 0.6% to 3.9% of three builds. Under overload it took
up to 11%. In a build of 2 or 3 s at 50,000 writes a second on 4 shared cores it took 16% to 22%, with steps of 256.

## The verdict

It looked up each key that had been written since the merge. In one trace that took 3.9 s of processor time for about 550,000 changed entries among 12 million.
Once the changed keys lie in most blocks, it now reads all entries straight from the files, as a scan reads documents, and looks up only those that repeat.
That also serves an index whose tables a compaction has rewritten. It took 0.56 s for 4 million entries, after 13 s of 50,000 writes a second.
