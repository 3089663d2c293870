# KB213: an index decided whether a failing expression failed the query

**Found by** the property test `NoIndexFormatOrSpillChangesAReportOrItsFailure`, at seed 98. KB46's fix had left the case of a limit.

**How it showed.** With a division by zero on one document, a `distinct`, a `$group` or a sort with a limit failed by a scan and answered by an index.

**Cause.** An index lets a plan skip the rest of a value, or stop at the limit. A scan evaluates every document.

**Fix.** No plan skips values if the filter has a `$expr`, or a `$first` has an operator. When a filter fails during a sort with a limit, the sort
begins again and places the failure where its document belongs, so it is raised only if the result reaches it. Among ties, and under a limit without a
sort, the order is open, and so is whether the document is reached.

**Test.** `test_the_plan_does_not_decide_whether_an_expression_fails`, and the property test.

**Cost.** Such a `distinct` or `$group` reads every entry within its bounds. A sort with a limit that meets a failure reads the collection, on one thread.
