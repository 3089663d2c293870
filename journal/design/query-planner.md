# The query planner

## Problem

An index may never change an answer, and planning must cost little beside a read from the cache.

## Correctness

Every candidate plan is complete by itself, and the filter runs on each document unless the bounds
are exact. Bounds are half-open ranges of key bytes, so intersection, complement and descending order
need no knowledge of types. Where arrays make a rule delicate the planner gives up speed: no
intersected bounds, negation or sort order on a multikey field, and two fields under one array are
bounded together only by one `$elemMatch`.

Nothing fails for lack of memory just because an index was used. A `$or` gives a document to the first
branch that it matches, which needs no set of documents seen. A multikey scan keeps such a set up to a
limit, and then returns a document only at its least key within the bounds.

## Choosing among indexes

| Option | Verdict |
|---|---|
| Rules alone | Cannot tell `{open: 1}` from `{firm: 1}` for a filter on both |
| Trial runs and a plan cache, as MongoDB | Not built. The cache is shared state on every read, and firms differ in size too much for one plan to suit them all |
| Drop dominated plans, then count keys in step | Chosen. Common queries never count, and a key costs far less than a document |

Measured at c1a4ac0: one thread, 100,000 cached documents, four indexes, best of 7, on a shared
machine under load.

| | Parse and plan | With reading |
|---|---|---|
| `{_id: x}` | 0.10 µs | 1.8 µs |
| `{firm: x}`, sorted by day, limit 10 | 0.72 µs | 40 µs |
| Count of 100 by index | | 15 µs |
| 100 decimals, covered | | 28 µs |
| The same 100, from their documents | | 225 µs |

Fetching documents one by one from RocksDB is nearly all of an indexed read. Batching the fetches is
untried.

## Choosing under skew

Counting stopped at 20,000 keys, or at 32 for each result wanted, and then the planner guessed. With
98% of the documents under one key, it guessed that index: 336 ms for a `findOne` that MongoDB
answers in 0.36. Counts also cannot see where matches lie, and that is what a limit pays for. A
collection scan was never a candidate, though columns now make it cheaper than fetching a tenth of
the documents.

`tools/plan_quality.py` gives each generated query's time over that of its best hinted plan.

| Design | Commit | Queries | Median | Worst | Past 3x |
|---|---|---|---|---|---|
| Count to 20,000, then guess | abe72cc | 150, quiet machine | 1.45 | 456 | 35 |
| Run the plans that can stop early in equal shares; count the others to the end; add the scan | 3479f73 | 120, busy machine | 1.48 | 7.3 | 11 |
| A plan that lags gets down to a third of a share; the scan costs 1 or 2 index steps a document, not 2 or 5 | 8e3b032 | The same | 1.49 | 7.1 | 7 |
| Under a limit the scan costs 1, as it then reads columns | 2249cdd | 450, quiet machine | 1.30-1.39 | 3.8 | 6 |

The target of 3x is missed by 6 queries in 450. The floor of a race is the number of plans that
run: with three indexes and no match yet, each has spent what the winner did. The worst queries have
three conditions or a sort. Statistics would remove that factor, but cannot see where matches lie.

A fetch costs 16 index steps in the model. The first guess of 12, with a scan at 5, came from rows.
A scan of columns took 0.06 to 0.15 µs a document, against about 3 µs for a fetch at a random place.

Racing the scan walks an index's keys twice, and one firm's queries were about a quarter slower (0.85
to 1.07 ms for its total). Since a10fca1, two estimates of size skip that race when the range is under
a 64th of its index. That was not timed again on a quiet machine.

## Sharing the race

A second design, after new seeds showed more misses than the first 450 queries had. Each step was tried on 700 queries on a busy
machine, where the first design had 34 past 3x in both of two runs. Counts of about 10 move by several between runs.

| Step, added to those above it | Past 3x of 700 |
|---|---|
| Under a limit the scan really runs, and is priced by its time. Sizes on disk weigh three or more trials. A counted plan wins sooner | 12 |
| A counted plan wins only if it costs less than a trial seems to have left | 12 |
| The scan pays for its start, and gets no allowance for chance | 9 |
| A trial that matches half of its entries runs alone. One near the end of its entries is kept (`63596d8`) | 10 |
| Trials share measured time, not steps, and the smallest is never starved (`f468fba`) | 6 |

| `tools/plan_quality.py`, seeds 1 to 4 side by side, 150 queries each, quiet machine | Median | Worst | Past 3x of 600 |
|---|---|---|---|
| 0.4.0 | 1.29-1.36 | 5.9 | 26 |
| `63596d8` | 1.31-1.32 | 5.6 | 8 |
| `583aba6` | 1.26-1.31 | 3.3 | 7 |

The target is still missed, by up to a tenth. The floor of a race among k plans that look alike is k times the winner, and six of
the seven have three conditions. In six the best hint is a plan that the race also runs. In the other it is an index on a field that the
filter does not name, which met a match early by luck. Intersecting indexes would go below that floor, and has not been built.

Two faults turned up beside this. A `distinct` with a filter was counted as if each value's first key matched, and so fetched every
document by its own index: 700 ms against a scan's 10. It now runs as a trial. And counting 1,500 keys in each of two indexes took as long
as fetching their cached documents, so sizes now decide between plans that read to their end (`90e51b1`).

## Other skews

`tools/plan_quality.py --data random` lets the seed pick each field's distribution and two compound indexes. It showed costs that the model
had wrong, and that the invoices had hidden. These counts are of 742 queries over four seeds, side by side on 8 cores. They leave out hints
of an index whose first field the query does not name.

| Design | Past 3x |
|---|---|
| `a8e933e`'s race | 13; 14 |
| A scan that skips keys can pause, and a skip costs 8 steps (`ca629ec`) | 13 |
| A skip costs 16 and a step backward 7. A lone trial gets half of the counted plan's cost, not a third (`61df846`) | 9 to 11 |
| Of the plans in the documents' order, only the smallest gets a full share. Not kept | 11, against 9 without |
| A scan that must sort costs twice as much (`f4b2301`) | 6; 5 |

A profile of one miss had 61% of its time in skips backward, each about 5 µs and charged as one step of 0.06. Such a scan also could not
pause before its first match, so it could run to its end within one turn.

| `tools/plan_quality.py` on `3cf325a`, every hint, 150 queries a seed, two seeds side by side on 8 cores | Median | Worst | Past 3x of 600 |
|---|---|---|---|
| Invoices, seeds 1 to 4 | 1.26-1.33 | 3.8 | 9 |
| Random skews, new seeds 21 to 24 | 1.13-1.53 | 6.5 | 9 |

So the invoices gained nothing: they had 7, and worst 3.3. The tool now also hints `_id`. Before these changes, random seeds 12 to 14 had 25
of 450 past 3x with every hint, four seeds side by side. The target is still missed.

What remains is of three kinds:

- **Luck.** A plan with no better bounds meets its matches early, because they lie together in its order. That gave 40 to 120 times for one
  query, and up to 722 times among the hints left out above. Only running every index of the collection would find those.
- **A trial that is given up just before its end.** It has spent half of what the counted plan costs, which bounds the loss at 3 in the
  model's units. Real costs differ from those by up to 2 times, with the caches.
- **Three plans and no match.** In one profile they took 37, 42 and 20 ms, and the best alone takes 34.

## Regular expressions

PCRE2's match limit restarts at each position of the subject and ignores the bytes that a repeat runs
over, so it would not stop the quadratic `a*[bc]` on a long run of `a`. An automatic callout counts
steps and bytes moved instead. Its cost on ordinary patterns is not measured.

## What the tests found

- The property test: a sort such as `{_id: 1, "a.0": 1}` was served by the `_id` index, but failed on
  an ambiguous position without it. The planner no longer stops at `_id`. After that fix it passed
  1,000 seeds, about 670,000 queries, each as a find, a count and a distinct.
- `compare_queries.py` against mongod 7.0.34 with its classic engine:
  the first 3,000 queries showed two mistakes with array positions in sorts (see `key-encoding.md`).
  After the fix, 62,997 of 63,000 answers were the same, over seeds 0 to 209. The other 3 are sorts
  that name a position, which MongoDB refuses with code 2 and we answer. The script generates no
  undefined values: we do not match them with null, while 7.0 does.

## Other ways to write a filter

Every generated query had been a plain filter. Written in another way, the first skew came back on `445fefd`. The planner kept one bit for each top-level condition.
A `$expr`, an `$elemMatch` or a `$or` was one condition, so an index on any of its fields seemed to dominate an index on another, and no race ran. A `$or`'s branch
took its first index, and a `$all` its first value.

| `findOne` in 500,000 documents, ms, one run on a busy machine | MongoDB | Before | After (`f46a874`) | What changed |
|---|---|---|---|---|
| Both conditions in `$expr` | 5.6 | 396 | 0.3 | A plan dominates only if it bounds the other's fields too |
| Both in an `$elemMatch` | 2.2 | 960 | 0.6 | The same |
| Both in each branch of a `$or` | 5.2 | 660 | 1.3 | The same |
| Both in one branch | 2.3 | 472 | 0.4 | A branch takes the index that is plainly smallest on disk |
| `$all` of a common value and a rare one | 7.3 | 432 | 0.5 | Each condition on an array is a plan of its own, up to eight plans in all |

The sizes make a `$or` of 2,000 branches with two indexes each a third slower. Equality on one index, and a `$or` with one index for each branch, cost what they did.

A count of the newest 2% scanned the collection, at three times the index's cost. The memtable is not compressed, so recent keys seem more than they are. Where
sizes favour the scan by less than two times, the keys are now counted (`681de54`). That took counts of 2% and 3% from 33 ms to 12 and 21. MongoDB took 18 and 27.

`tools/plan_quality.py` now has `--form`. These runs have 150 queries a seed, and two side by side on 6 cores each.

| Queries | Commit | Machine | Median | Worst | Past 3x |
|---|---|---|---|---|---|
| `--form expr`, seeds 1 and 2 | `445fefd` | Busy | 1.47-1.56 | 255 | 80 of 300 |
| | `681de54` | Busy | 1.37-1.51 | 6.9 | 20 of 300 |
| Seed 1 | `5469101` | Quieter | 1.41 | 3.6 | 4 of 150 |
| `--form or`, seed 1 | `445fefd` | Busy | 1.36 | 34 | 20 of 150 |
| | `681de54` | Busy | 1.29 | 18 | 19 of 150 |
| | `5469101` | Quieter | 1.27 | 13 | 9 of 150 |
| Plain invoices, seeds 1 to 4 | `445fefd` | Busy | 1.25-1.35 | 4.1 | 10 of 600 |
| | `681de54` | Busy | 1.27-1.33 | 4.4 | 8 of 600 |
| | `5469101` | Quieter | 1.23-1.39 | 4.6 | 8 of 600 |
| Plain, `--data random`, seeds 21 to 24 | `445fefd` | Busy | 1.18-1.47 | 7.5 | 19 of 600 |
| | `681de54` | Busy | 1.24-1.48 | 6.5 | 30 of 600 |
| | `5469101` | Quieter | 1.14-1.53 | 5.1 | 6 of 600 |

The target of 3x is still missed, by about one plain query in 85. The worst of those run several plans that find little, as before. The worst `$or`s all have a limit, and most lose to a hint
that the filter does not bound. That is the luck described above, and it is commoner here because a union finishes one branch before it begins the next. In a run of 100 `$or`s with
seed 31 it gave 116 times, and 33 before the change. Taking the branches in turns has not been built.

Two checks compared answers with an unindexed copy, over mixed types, nested arrays, and sparse, partial and clustered tables. One sent 15,700 `$expr` lookups and sorts by arrays, also to
MongoDB; 3,100 of them came after the change. The other sent 7,000 filters of the forms above. No answer differed.

## Shapes that read a whole collection

An independent, model-run check found ordinary shapes that read every document for a few results. `test_plan_cliffs.py` has fifteen, and 0.5.2 fails each.

- **Conditions go back stage by stage**, under the names that their fields had there. That replaced two special cases, one for unchanged fields and one for a group's whole key.
- **A sorted `$or` merges its branches.** One scan of the sort's index takes in every combination of their bounds, so it no longer counts as dominating the merge.
- **A `$or` inside a branch is flattened** into the union, and a short `$or` in `$expr` becomes the filter's own.
- **A sort and a page go ahead of joins.** They do not pass a `$unwind`, since the sort would lose its limit, and could then fail without a disk.

| 60,000 invoices, through PyMongo, median ms of up to 15 alternating runs on a busy machine | Underway | MongoDB 7.0 |
|---|---|---|
| Keyset page | 1.0 | 1.1 |
| Page after a `$lookup` | 0.8 | 1.7 |
| The same after a `$unwind` too, which neither moves | 331 | 2,693 |
| `$expr` after a `$lookup` and a `$unwind` | 5.2 | 15.0 |
| Field of a variable | 2.7 | 3.5 |
| Renamed field; renamed nested field | 2.3; 2.7 | 2.9; 124 |
| Condition after `$unionWith` | 3.6 | 5.3 |
| Part of a group's key | 1.8 | 1.9 |
| Quoted prefix of a regular expression | 0.7 | 0.9 |
| `$or` in `$expr`; in a `$or` | 3.3; 4.1 | 3.7; 4.3 |

A range in `$elemMatch` still bounds one end. With `due: [1, 99]` inside an element, both conditions hold and no key lies between them, and an index does not record which part of a path held an array.
