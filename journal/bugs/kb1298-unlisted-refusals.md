# KB1298: requests that MongoDB runs were refused, and no page said so

**Found by** an independent, model-run check of 0.6.0.

| Request | Cause | Now |
|---|---|---|
| `$out` onto an index with `prepareUnique` | It was taken for a change under way | The copy is built as a unique index, which refuses duplicates and waits for the right members, and is then made a prepared one |
| `$derivative` with a null inside its window | Every point was checked | Only the ends are |
| A window's `$firstN` whose `n` is a variable of a `$lookup` | The stages are checked while the variables have no values | Such a count is checked when the window begins |
| `$sample` of size 0 | It needed a positive size | It gives nothing |
| Ten windows over 3 MB without the disk | Each queue had a fixed share of the 100 MiB | Without the disk, only their sum is limited |

A `$merge` into a document with a field such as `$schema` was fixed earlier. The check's other small differences would be new features, or are harmless, and `docs/compatibility.md` now lists them.

**Tests.** The last four of `test_report_totals.py`, and `test_out_keeps_an_index_that_is_prepared_to_become_unique`.
