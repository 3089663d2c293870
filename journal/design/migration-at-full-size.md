# A migration at full size

## The problem

With 50 million invoices on machines of 8 cores, under 30,000 writes a second, a migration took [249 s against a limit of 17](../runs/where-the-time-goes-0.7.0.md). It spent 4.4 µs on a document, and p99 rose to
3.8 s for writes and 1.3 s for reads. That run's samples, read four seconds at a time, showed three separate things.

1. **Both bad p99s were at the switch.** The leader's write p99 was 31 to 133 ms in all but five such spans of the scan, merge and comparison. At its switch, requests' reads of the disk went from 6,000 a second to 17,500,
   apply did half of its usual work for 8 s, and the writes took 20 s to catch up. The reads' p99 was the last member's switch. The leader had warmed its caches 30 s before its turn came.
2. **The merge was narrow.** A follower's workers had 2.3 cores in the scan and about 1.1 in the merge, with 2 to 3 idle. A slice had nine pieces for eight workers, and ended with a flush and a drain on one thread.
3. **No one function was the cost.** In a profile of one member, none had 9%.

## What was changed

| | Change | Why |
|--:|---|---|
| 1 | One walk over a document finds its new key and the values of every plain index. Entries carry their fields, with the cluster key as one more, so they are packed and sorted as a build's are. Ids that arrive in order are not sorted at all | Making entries was 12% of the profile, and sorting them 4% |
| 2 | The sort buffer keeps each slot's keys, and the long values of each range of keys, in lanes | Reading sorted entries from 48 MB missed the table of pages about twice for each document: 7% |
| 3 | A scan steps through a block's stored rows without comparing their keys | 8%, over the documents, the ids and an index |
| 4 | A member whose scan left a small backlog merges whole, and catches up as a build does | The second finding |
| 5 | The comparison covers the indexes | [KB1962](../bugs/kb1962-a-carried-buffer-held-half-a-document.md) passed it |
| 6 | Lookups are rehearsed before the switch, hot documents are copied once the turn has come, and no warmer is in the idle class | The first finding |

## What each gained

One member of 8 cores on a quiet machine migrated 20 million invoices with one index, all in the kernel's cache. The builds took turns, three times. The old one is `1f2a2b3a`, which already has
[dense blocks](dense-blocks.md). The others are `253bd4c2` with one thing switched off. Cells are the job's µs a document, without traffic.

| | Scan | Merge | Comparison | All |
|---|---|---|---|---|
| Old | 1.98; 1.47; 1.40 | 1.67; 1.26; 1.27 | 0.21; 0.22; 0.22 | 3.85; 2.96; 2.89 |
| **New** | 1.15; 1.24; 1.17 | 1.34; 1.24; 1.20 | 0.33; 0.36; 0.35 | **2.83; 2.84; 2.71** |
| Without 2, the lanes | 1.40; 1.38; 1.37 | 1.21; 1.21; 1.16 | 0.35; 0.36; 0.30 | 2.97; 2.95; 2.83 |
| Without 3, the steps | 1.24; 1.26; 1.35 | 1.21; 1.32; 1.26 | 0.37; 0.41; 0.38 | 2.81; 3.00; 2.98 |
| Without 5, the index | 1.26; 1.22; 1.20 | 1.21; 1.23; 1.19 | 0.17; 0.16; 0.15 | 2.64; 2.62; 2.54 |
| With runs in LZ4, which was not kept | 1.17; 1.21; 1.14 | 1.09; 1.14; 1.08 | 0.31; 0.38; 0.39 | 2.57; 2.74; 2.61 |

The lanes gain 0.2 µs and the steps about 0.1, and comparing an index costs 0.19. **Change 1 shows no gain by itself:** without lanes, the scan is within 0.1 of the old one. Its passes over the keys probably cost what it saves.
Runs in LZ4 would gain 6%, and are 65% larger. On a disk they would give much of that back.

With 30,000 writes and 30,000 reads a second, in seconds:

| | Merge | All |
|---|---|---|
| Old | 14.0; 14.6; 11.1 | 25.3; 28.9; 22.2 |
| New, but in slices | 13.3; 11.0; 15.9 | 26.8; 22.0; 29.9 |
| **New** | 9.8; 8.4; 8.8 | **21.5; 19.3; 19.1** |

**Going by size alone was wrong.** At first no collection under 32 GiB took slices. At full size, with three indexes, a member whose host withheld three cores gathered 21 million side records. It was still draining after 16 minutes, with its writes slowed.
So the backlog after the scan now decides. The bound of 1.5 million records lies between the quick and the slow members of the earlier run, and has not been run at full size.
Each round of that drain had ended in a flush, which filled level 0 in two minutes. So a drain now rests for up to six rounds' time while compactions are near a stall. That has only a unit test.

That run's quietest member took 280 core-seconds, or 5.6 µs a document with three indexes, of which the comparison took 65 and read 6.4 GB. So a real disk and busy cores add much to the figures above.

## Comparing indexes

| Option | Outcome |
|---|---|
| The old index against the new | On paper. It is cheap for every kind of index. But it cannot see a wrong cluster key in an entry, and a damaged old index would make every attempt fail |
| `validate` on the new copy | On paper. It reads whole documents, at about 1.5 µs each, and cannot resume |
| **Make the entries again from the new copy's columns, which the comparison reads anyway** | Kept. A text or collated index has its keys made twice |

It also checks the multikey marks. While a delete of over 64 MiB of entries is being finished, the tables hold entries without a document. Indexes are then left out, and the log says so.

## The switch

The cache of values is a sample of what requests touch. A rehearsal looks each of those documents up in the new copy, in random order, so the share of lookups that read the disk is what requests would meet. It ends when that is small, or after an eighth of the job's time.

One member with 10 million invoices in 1 GB of memory took 12,000 requests a second. In the two seconds after the switch, requests read the disk 6,700 and 10,400 times a second without a rehearsal, and 6,400 and 7,400 with one, against 1,850 in format 1.
These are single runs on a busy machine, whose p99 said nothing. **Most of the rise remains:** that cache held about 45,000 documents, and the kernel's cache far more.

The warmers ran in the idle class while they held the cache's locks, for which apply spins, and freed memory that requests had allocated. That is a likely cause of the leader's stall, and it was not reproduced.

## What stands in the way

**1.5 µs is below this design's floor.** These are rough µs a document, from the shares of one profile, scaled to the 2.8 above.

| Dense blocks: two decodings and two codings | Columns | Entries and sorting | Merging and tables | The comparison | The kernel and the rest |
|--:|--:|--:|--:|--:|--:|
| 0.7 | 0.35 | 0.4 | 0.25 | 0.35 | 0.75 |

Runs account for about a third of that. Without any, a member still decodes and codes each document, writes its columns, builds its indexes and compares, which comes to about 1.9.
The job reads and writes about 4.6 times the tables' size, against a target of 3. Runs are nearly as large as the tables, so they alone add almost 2.

| Not built | What it would gain, on paper | Why not |
|---|---|---|
| Write a firm's stretch of a run as table blocks, and copy those unchanged | One coding for about 70% of the documents: 7% | The merge must decode them anyway, for the columns. It needs a new format of runs |
| Resumable streams for the 64 largest firms | Half of the documents skip the runs: about 12% of the time, and 18% of the bytes written | See below |
| A table for each large firm in each run | A quarter to a third skip the runs, and nothing needs to resume | At 2 TB that is 200,000 tables, which upkeep would merge |

## On a capped disk

This is KB1206's case: one member, a million invoices of 1 KB, 10 MiB/s each way and 800 writes a second. Each figure is one run.

| | Scan; merge; drain; comparison and rehearsal, s | All | Seconds with a write p99 over 90 ms |
|---|---|--:|--:|
| Without slices, before dense blocks and the rehearsal | 140; 237; 26; 50 | 454 | 14 |
| With dense blocks, a rehearsal and a margin for bursts of reads | 143; 139; 19; 66 | 368 | 9 |
| And with [compactions' first reads paced](../bugs/kb1935-pauses-on-a-saturated-disk.md) | 138; 136; 19; 61 | 354 | 0 |
| **Without the margin, as kept** | 133; 127; 16; 60 | **337** | 0 |

Dense blocks shrank the limit too, to about 550 MiB over the 5.8 MiB/s that the log and flushes leave, or 95 s. So this is **3.5 times the limit, against a target of 2.** About 40 s of it is the rehearsal, which cannot gain here,
since the test drops the tables from the kernel's cache four times a second.

Both phases are bound by writes: 367 MiB of runs, and then 544 of tables. Streams would save about 170 of the first, and overlap a part of the second with the scan. That would give about 2.9 times the limit.
A stream that resumes needs its table cut and indexed again after a crash, a witness of its own, and a place in a part's check. So they would not reach the target, and were not built.
