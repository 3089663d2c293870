# KB213: an index decided whether a failing expression failed the query

**Found by** the property test `NoIndexFormatOrSpillChangesAReportOrItsFailure`, at seed 98. KB46's fix had left the case of a limit.

**How it showed.** With a division by zero on one document, a `distinct`, a `$group` or a sort with a limit failed by a scan and answered by an index.

**Cause.** An index lets a plan skip the rest of a value, or stop at the limit. A scan evaluates every document.

**The first fix.** No plan skips values if the filter has a `$expr`, or a `$first` has an operator. A sort that met a failure began again, and placed the failure where its document belongs.
That left the cases in which the order is open: among ties, and under a limit without a sort.

**The fix.** A failing document now comes after all results that tie with it, and without a sort all results tie. Every plan notes the failure and goes on. It raises the error before the first result
that sorts behind that document, or at its end. So the number of matches decides, and not their order. That replaced the second sort, and the failure that a trial kept. A query with no sort and no limit
fails by every plan anyway, and still does so at once.

Forcing the stored order on every filter with `$expr` was rejected, since "the latest ten" by a backward index would then sort the whole range.

A later stage still fails only on the documents that reach it, and which those are follows any order that the query leaves open.

**Tests.** `test_the_plan_does_not_decide_whether_an_expression_fails`, `test_a_failure_comes_after_the_matches_that_tie_with_it`, and the property test.

**Cost.** Such a `distinct` or `$group` reads every entry within its bounds. A limited query or a write whose filter fails on every document reads them all before it says so. Some queries now answer where MongoDB gives an error.
