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

Past 128 runs the smallest are merged first, in rounds like any phase. A model of 2 TB keeps at most
256 runs and a checkpoint under 1 MiB (`RunSet.StaysSmallThroughTwoTerabytes`).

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

`tools/build_budget.py` measures both from outside; [the figures](../docs/jobs.md#measured) are in
the docs. With a budget of 32 MiB the resident set first rose by 122 MiB, then 94, 45 and 38, though
the job's live memory was 13. Finished table writers kept their buffers; the allocator keeps a huge
page or more for each thread; and it holds freed pages for ten seconds. Now the writers are freed,
20 MiB of the budget are left to the allocator, and under a small budget the merge purges it after
each table. The script also changed on the way: it uses a 16 MiB cache instead of 64, and takes its
baseline after a build of one document.

## What went wrong

- The verdict compared each entry with the next, and cut its ranges anywhere. In format 2 a document
  can move within its index key, so one of a pair could slip behind a cut and the index commit with
  duplicates. A review found it; ranges now end only between index keys (`a20c49e`).
- The backlog was estimated from RocksDB's sizes, and was wrong by up to a hundred times. It is
  counted now.
- The drain took one short step for each batch of apply, and crawled when batches were long. Its
  steps now grow to keep a fifth of the time.
- Jobs resumed before the set had a leader, so one that killed its member could never be aborted.
  After three such deaths it waits.
