# Updates of large documents

## The problem

A `$set` in a document of 10 MB took 33 ms, against MongoDB's 9. The log holds only a patch, but the leader and apply copy the document six times, compare it three times and hash it twice. Half
of the time was the kernel's, since jemalloc gives a block of 8 MiB or more back to the system as soon as it is freed.

## Options

| Option | Outcome |
|---|---|
| Keep all large blocks for the usual two minutes | Rejected: freed messages and sort buffers would stay resident, outside every budget |
| **Keep them only while large patches are being applied**, and for up to two seconds after | Built. The kernel's share fell from 51 to 7% |
| Store patches, and merge them at a read | Not built. Only this would end the copies, but it needs a new storage format |

The check of a result's depth also no longer compares large strings and binary values with their old selves.

One member and PyMongo shared two cores of a Xeon, with files in memory. Each cell is the median of 30 updates in ms, in three runs that took turns. The two changes were not timed apart, but
only the first affects arrays.

| Document | Before | After | MongoDB 7.0 |
|---|---|---|---|
| An array of 5 MB | 9.6; 8.5; 8.6 | 8.8; 8.6; 8.3 | 4.8; 4.5; 5.0 |
| A binary value of 10 MB | 24.3; 27.6; 25.4 | 12.6; 14.1; 14.2 | 8.4; 8.0; 8.7 |
| An array of 14 MB | 35.0; 38.1; 36.6 | 22.1; 22.5; 22.8 | 11.5; 13.1; 13.6 |

That is 1.7 to 1.8 times MongoDB's median, which **misses** the goal of 1.5. MongoDB's means for the two larger documents are higher than Underway's: 16.5 and 28.3 ms against 14.8 and 22.7.

Before release 0.6.0, three more runs on a busy machine gave 1.9 to 2.4 times MongoDB's median. A profile of the 14 MB array showed eleven passes over the document, each of 3 to 7% of the samples: six copies, three comparisons and two hashes.
Two comparisons could skip the fields that no operator names. That would save about a seventh, miss the goal still, and touch the descriptions of change events, so it was not built.

A later profile of all three documents, on the source of `52f30422`, looked for needless copies. The six copies took 30% of the samples, the comparisons 13%, the hashes 4% and the zeroing of pages 11%. Two copies are reads from the store,
two make the new version on the leader and in apply, and two are RocksDB's, into its batch and its memtable. None can go without a change to the store or to apply, so nothing was changed. That run took 2.0 to 2.5 times MongoDB's median.
