# Pipelines that write

`$out` and `$merge` were the last stages of ordinary reports that were refused. A statement here takes effect whole or is refused, and MongoDB's `$merge` does neither.

| Stage | Chosen | Not built, and why |
|---|---|---|
| `$out` | Fill another collection, build its indexes, and rename it. Its name holds the term, so each new leader can drop what others left | A flag in the catalog would reserve no name, but needs a new record |
| `$merge` | A transaction that reads the matches and writes whole documents. With `runAsJob`, one for each batch, which halves after a conflict | A real job would have to resume a pipeline at the same snapshot on the next leader. Plain upserts in batches would be quicker, but are not atomic at any size |

One run each, on one member with two cores of a busy machine, with documents of 230 bytes:

| | MongoDB 7.0.34 | Underway |
|---|--:|--:|
| `$out` of 200,000, with one index | 2.13 s | 0.93 s |
| `$merge` of 200,000 new ones, in batches | 7.79 s | 3.01 s |
| `$merge` of 200,000 matches, in batches | 8.44 s | 3.18 s |
| `$merge` of 50,000 matches, atomic | 2.07 s | 0.82 s |
| `$merge` of 10 | 3 ms | 11 ms |
| `$out` of 10 | 8 ms | 4 ms |

A small `$merge` pays for two commits, since a transaction logs its beginning.
