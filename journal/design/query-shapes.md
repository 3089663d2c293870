# Counting shapes of query

A slow request was logged as `find on tf took 1499 ms`, which names neither the query nor its plan.

| Where to count | Verdict |
|---|---|
| Each request, from its BSON | Not built. It misses `$lookup` and the statements of a batch, and needs a second parser to see that two spellings are one shape |
| Each plan, from its parsed filter (`51ff7f2`) | Chosen. Reads, pipelines and writes all open plans in one place |

The price is that time covers the open plan, not the whole request, so a slow read logs two lines.

The first version described the shape when the plan ended. A write's plan can outlive the bytes of its request, so that would have read
freed memory. The shape is now taken when the plan opens, from a small table of each thread's own, and costs a hash of the filter's paths.
That also spares 9,000 collections with the same queries from describing each shape again.

A request that gives up on its network thread runs again in a pool. Only the second attempt counts.

## Cost

A lookup by `_id` has its own plan, which is left alone. For `find_one` by a secondary index from one PyMongo client, the functions
that count took 0.75% of the member's processor samples (10,818 reads, one run, not counting the clock and allocator that they call). One client pays a
wake-up for each request, so the share at peak load is higher. It has not been measured there.

## `$expr`

Every `$expr` was the one shape `{$expr: ?}`, with no advice. That hid the usual slow `$lookup`. Its comparisons, which are what an index
can serve, now count as part of the shape and of the advice.

## Limits seen in use

A check on `445fefd` sent a marked value in about 20 kinds of query, write and join to three members. It appeared in no log, advice or dashboard. The advised indexes were then built, and the advice named them as present.

- Each of 16 tables holds 512 shapes, and a thread uses one of them. So one connection that sent 45,000 shapes left 300 to 500, with the costliest kept and memory flat.
- Shapes are counted for each collection. The same query on 9,000 collections is not added up.
- A pipeline's first plan is charged the time of its `$lookup` too.
- The dashboard showed a frozen member as healthy for about 11 s, while its requests timed out.
