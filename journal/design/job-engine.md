# The job engine

## Rounds

A job works in rounds of three seconds. Workers claim key ranges and stop wherever they are when the
round ends, and the checkpoint holds the ranges that are left. One mechanism thus gives checkpoints,
pause, rate limits and out-of-order completion in every phase. A test can also advance a job one
round at a time, and write or restart in between.

## Ranges are chosen after the scan

The design partitions runs by a sample taken beforehand. Here each run is one sorted sequence, and
the merge is cut at quantiles of the runs' own block indexes. Entries end in a document key, so the
cuts are even when 95% of documents share one value.

A migration must free its runs as it merges. Each run is cut into eight files at its own quantiles.
At most one file of a run is partly merged at any time, so the waste is an eighth whatever the
distribution, with no sample to get wrong.

## One merge pass, not two

A migration of 50 million documents took 13 times as long as one of 5 million. Part of that was work:
it made several hundred runs, a merge read at most 128, and so most of the data was written once more.
The limit was open files, and the cost of opening every run again in each round.

Since `ee8605e` a reader opens its file for each block, and a range that a round leaves unfinished stays
open for the next. A merge reads up to 2,048 runs. One member, 8 threads, no traffic, 200-byte documents with
three indexes, on a busy machine. The smaller size is the median of three runs, and the larger one run:

| | Before (`1518e7d`): 5 million; 50 million | After (`e9a9470`) |
|---|---|---|
| Seconds | 4.6; 50.3 | 4.6; 41.6 |
| Processor time, s | 30; 329 | 29; 264 |
| Read, GB | 1.6; 20.5 | 1.4; 13.5 |
| Written, GB | 1.5; 20.1 | 1.5; 14.7 |

A wide merge reads a block of every run before it yields anything, which on a slow disk takes longer than a
crash may lose. So more than 128 runs are merged at once only if they average 8 MiB. Otherwise, and past
2,048, the smallest are merged first, and that now moves `percent`. In a model of 2 TB each byte is rewritten at
most once on average, where it was about 1.5 times (`RunSet.StaysSmallThroughTwoTerabytes`).

## Why a migration is not several times cheaper

For 1.7 KB documents, 40% of the processor time is LZ4 compressing them twice, once for the runs and once
for the tables. Decompressing is 7%, and the kernel about a quarter. The rest is flat.

| Idea | Result |
|---|---|
| `std::ranges::copy` in the run writer | g++ 12 copied a byte at a time: 6 to 8% of the profile. Fixed |
| Faster LZ4 for runs (acceleration 4; 12) | Up to 4% and 12% less user time, for 3% and 13% more bytes written with small documents. Not kept |
| Huge pages for sorting | No difference, and a fresh one can stall a virtual core for 7 ms. Removed (`cd1d64a`) |
| Uncompressed runs | Not built: they would pass the peak of 2.5 times the collection |
| Copying a run's compressed blocks into the tables | Not built: it needs our own table writer, and the profile bounds the gain at a quarter |

Under traffic the time is decided by the share of the machine that the job gets, not by this work. See
[pacing](job-pacing.md).

## Checkpoints without a flush

Every checkpoint was a record followed by a barrier. That flushed all memtables every three seconds, slow
requests came in bursts, and on a slow disk checkpoints queued behind the compactions of those small tables.

But the scan reads table files, and the merge a frozen buffer: neither rests on anything that a crash can
take back. Their checkpoints are now one synced file (`ee8605e`). Barriers remain where the job learns something
from unflushed state: its first round, the last key, a dropped index, each change of the layout, and the drain.
A copy of the store must not link a checkpoint that is newer than its tables, so naming a file waits for the copy.

A slow disk had a second way to stretch a round: with the documents in memory, the scan could fill 275 MB of
buffers in a moment and then need minutes to write them. Buffers now start at 8 MiB in all, and grow only while
a spill takes under two seconds.

## The scan reads table files directly

The first version took 1.3 µs of processor time for each 1 KB document. LZ4 was 18% of the profile,
and RocksDB's iterator, heap and cache about 30%: even with `fill_cache` off, each block takes a
cache lock.

A job needs no snapshot, only some state since it began to buffer. After one barrier the table files
alone are such a state, so `store::Flushed` reads them with its own parser and merge. Until that
barrier ends the scan uses a cursor.

| 4 million documents, one member on 3 cores of a busy machine, no traffic | Seconds | User time, s |
|---|---|---|
| RocksDB's iterator (`cb9f10c`) | 2.08 to 2.26 | 4.6 to 5.1 |
| Table files (`70ca8f7`) | 1.64 to 1.83 | 3.6 to 3.9 |

Four builds each. What remains is LZ4 (21%), copying from the page cache and checksums (17%), and a
flat tail; sorting and merging are under 10% together. The price is a dependence on RocksDB's table
format, which is pinned to version 5 and tested against a cursor.

## Memory and redone work

`tools/build_budget.py` measures both from outside; [the figures](#memory-and-crashes) are
below. With a budget of 32 MiB the resident set first rose by 122 MiB, then 94, 45 and 38, though
the job's live memory was 13. Finished table writers kept their buffers; the allocator keeps a huge
page or more for each thread; and it holds freed pages for ten seconds. Now the writers are freed,
20 MiB of the budget are left to the allocator, and under a small budget the merge purges it after
each table. The script also changed on the way: it uses a 16 MiB cache instead of 64, and takes its
baseline after a build of one document.

## What went wrong

- With the work made linear, a migration under load became slower than before: a new pacer held it at an eighth
  of the cores, and a verdict crawled for 14 minutes. Only a run of 50 million documents on small machines showed it.
  The floors were raised (`ddbc57c`, `e9a9470`).
- The verdict read the whole index. We guessed a tenth of a unique build, and it was over a quarter on a
  loaded leader. It now [passes over most of it](../runs/ten-times-the-data.md).
- The verdict compared each entry with the next, and cut its ranges anywhere. In format 2 a document
  can move within its index key, so one of a pair could slip behind a cut and the index commit with
  duplicates. A review found it; ranges now end only between index keys (`a20c49e`).
- The backlog was estimated from RocksDB's sizes, and was wrong by up to a hundred times. It is
  counted now.
- The drain took one short step for each batch of apply, and crawled when batches were long. Its
  steps now grow to keep a fifth of the time.
- Jobs resumed before the set had a leader, so one that killed its member could never be aborted.
  After three such deaths it waits.

## Memory and crashes

`tools/build_budget.py` measures both, with `--migrate` for the last row below. A build raises the resident set by
296 MiB under the default budget, and by 21 MiB under a budget of 32. After SIGKILL just before a
checkpoint, a slowed job is past the point of the crash this long after its restart:

| Job | In the scan | In the merge | In the drain |
|---|---|---|---|
| A build of 155 s | 3.1 s | 3.2 s | 3.4 s |
| A migration of 233 s | 3.4 s | 3.5 s | 3.2 s |
