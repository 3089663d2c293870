# Buffering every write, or only those behind the scan

While a job runs, apply writes each change a second time, to the side buffer. For a migration that is
the whole document and all its entries. A change to a document that the scan has yet to read is wasted
there, since the scan will see it anyway.

## The two designs

**Buffer everything** (`4ff8e2d`). The scan may then read any state since the job began.

**Skip ahead of the scan** (`9213114`). A mark runs ahead of the scan, and apply buffers only the
documents below it. The scan reads table files, so it may pass an old mark only after a barrier has
covered the new one. To keep barriers few, the mark rises in at most eight stages, three rounds ahead.
A scan that may end in its first round has no mark.

## The proof across a crash

`src/job/stages.h` has it in full. The first sketch stored the mark in the layout. That is exact for one
binary, but a release that ignores the field would buffer past the mark, and after an upgrade those
records would win over newer, skipped changes. So **the mark is never stored**. A restart or a copy buffers
everything from its position on, and every change skipped before that is in the tables, in a range still to
scan. No format changes. The price is that a job skips nothing after its first restart.

A migration from format 2 never skips. An update can move a document across the mark while its new key
stays the same, and a stale side record would then win.

`SkippingTest` covers the stages, moved documents and inserts past the last key. `CheckpointTest` cuts
power after every round, and finishes the job before the lost writes are replayed. `PowerCutTest` cuts it
at every sync.

## Measured

One member migrates 2 million invoices of 1 KB (1,404 MiB) under 10,000 writes and 20,000 reads a second,
limited to 70,000 documents a second so that both scans last as long. The commit is `e64f9b9`, with and
without a first mark. Three runs each, alternately, on a busy 32-core machine.

| | Buffer everything | Skip |
|---|---|---|
| Side records by the end of the scan, thousands | 782; 709; 776 | **472; 516; 531** |
| By the end of the job | 1,503; 1,309; 1,449 | 1,113; 1,207; 1,293 |
| Peak of the store, MiB | 4,783; 4,612; 4,688 | **3,970; 3,893; 3,815** |
| Written by the member, MB | 7,002; 6,861; 6,974 | 6,969; 7,033; 7,032 |
| Its processor time, s | 350; 289; 306 | 315; 340; 346 |
| Seconds | 85; 74; 82 | 77; 84; 92 |

The two commits themselves ran three times each on an idle machine, with 6 million invoices and 30,000
writes a second. The pacing of that day kept all six from ending within the 85 s allowed. By the end of the
scan they had buffered 1.23 to 1.52 million records against 0.78 to 1.61 million: no clear difference.

## Decision

Skipping stays, narrowly. It saves a third of the scan's side records and a sixth of the peak on disk. It
saves no measurable time, and its medians are 2% worse in seconds and 11% in processor time, within the spread of the runs.

We expected more. Most writes are inserts or touch the newest invoices, which lie in the last stage, and
three rounds ahead is a third of a 30-second scan. The merge buffers everything in either design. A scan of
hours should skip them for seven eighths of its length, and there the side buffer is what fills the disk.
That case has not been compared.

## A scan that inserts outpace

The scan stops at the last key, which bounds it when keys rise at the end of the collection. In format 2 they rise at the end of every
cluster, and in format 1 wherever ids such as `tenant/time` put them. A scan slower than those inserts never passed them.

| Option | Outcome |
|---|---|
| Skip ids above the greatest at the start | Not built. It keeps format 2 to the planned documents, even across restarts, but only if ids rise, and it does nothing for format 1 |
| Cut each cluster at its last key | Not built. The same limits, and a barrier for each cut |
| Once a quarter more than planned is read, read the rest at one snapshot | Built, `1d80468`. It holds for any keys and stores nothing |

Any snapshot since buffering began serves the scan, so exactness needs only that the mark goes first and a barrier follows. The price is
that the scan reads what was inserted until then, and a restart takes a later snapshot. `OutpacedTest` fails without it in all four
combinations of format and job.
