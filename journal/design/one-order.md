# One order for each query

**Problem.** Pages by `skip` and `limit` lost up to 22% of the rows of unchanged data (KB723). The planner's race depended on how many results were wanted, on sizes on disk,
on the clock, and on whether the request had moved to a pool. Each plan has its own order, so two pages could be cut from two orders. Ties in a sort had the same fault, and
so did `$group`, whose order depended on its input, its threads and its memory. An independent, model-run check found it with two single-field indexes.

## Options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| Option | Why not |
|---|---|
| A plan cache, as in MongoDB | It differs between members, and across restarts and evictions |
| Always the stored order | `findOne` on a range would read the whole range |
| Always the order of the likeliest index | With N entries in that index and M matches, a page costs N/M fetches for each row, even if another index holds only matches |
| One repeatable race, and run its winner | It gives up the parallel scan, which is chosen by sizes on disk, and the plans that suit a small limit |
| **A repeatable race picks the order, and any plan may deliver it** | |

## The design

The candidates that need no sort race to four results, counting only steps. The race also ends when one candidate's entries have been counted, or at a quarter of the cost of a scan.
The winner is the *model*. There is no such race if all of them have one order, as equalities on single-field indexes do, or if the sort includes `_id`, or if the reader ignores order.

The usual race then picks the plan. One with another order sorts by a key that stands for the model's order. If the query itself has no sort, that sort may hold 32 MiB and no disk, and past
that the model runs instead. So no query fails that worked before. Groups come out in order of `_id`.

**What failed.** The first version added a union whose branches go by size only beside the union whose branches do not. The latter can be pruned, and a `$or` then read 20,000 keys for one result.

**What remains.** An index's multikey marks depend on its history. They nearly always follow from the log alone, and members [share the rest](shared-marks.md).

**Checks.** A property test runs every candidate and requires that its keys rise. An independent, model-run check compared 20,880 random pages of 3,480 queries on three members, in both formats, and found no difference.
