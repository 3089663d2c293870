# Comparing answers with MongoDB's

## The problem

Long runs of `tests/cases/compare.py` printed hundreds of differences, nearly all deliberate. Nobody read them to the end, so a wrong
answer could hide among them.

## What was done

`tests/cases/known_differences.py` has one rule for each difference that [compatibility](../../docs/compatibility.md) explains. The run
counts those, prints only the rest, and fails on any. Pipelines sort groups on a wrapper of `_id`, since MongoDB's rule for an `_id`
that is an array made most of their differences, and would have covered others.

Against MongoDB 7.0.34, with new seeds:

| Cases | Number | Found |
|---|---|---|
| Filters, sorts, counts and distincts, with random indexes in both formats | 270,000 | No other answer. One sort that both refuse, with different codes |
| Expressions | 43,000 | Two faults of ours, below |
| Projections, updates, pipelines | 25,000 each | No fault of ours |

- `$indexOfCP` found the empty string at the end of its range, where MongoDB gives -1.
- `$convert` to `minKey` or `maxKey` failed even with `onError`.

Nine further kinds were undocumented, and now are documented. In six, MongoDB's answer is the odd one: a positional projection of the
wrong element, a `$round` that wraps around, a `$ceil` that gives NaN, a `$zip` that shifts, a `$replaceAll` that breaks UTF-8, and a
`$match` moved before a `$lookup` that changes its field. In three, Underway refuses what MongoDB lets pass.

The rules are broader than their differences. A fault in a case that also has one of those shapes would be counted and not shown.

## The positional `$`

Where several conditions match in arrays, MongoDB takes the position from the last that it evaluates, after sorting them. A topic of
its own, `position`, now generates such filters. It is harsher than the run that had found 14 differences in 2,500: 0.4.0 differed
from MongoDB 8.0.23 in 146 of 2,500. There were three causes (`6b16fd4`):

- Among conditions of one kind and path, those of a nested `$and` or `$all` come last.
- Two `$elemMatch` on one path are ordered by their parts.
- A `$or` gives no position unless MongoDB turns it into `$in`. Underway gave that of the first matching branch, which could belong to
  another array. Such an update now fails, as it does there.

| On 10,000 new filters, Underway differs from | Filters |
|---|---|
| MongoDB 7.0.34 | 0 |
| MongoDB 8.3.7 with `internalQueryEnableBooleanExpressionsSimplifier` off | 0 |
| MongoDB 8.0.23 as it comes | 44 |

In 44 filters MongoDB 8.0 also differs from 7.0, and from 8.3 without the simplifier. So its answer there depends on how it rewrites
redundant conditions, and that is not copied. Indexes on all three fields changed none of its answers.
