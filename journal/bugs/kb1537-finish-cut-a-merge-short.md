# KB1537: `mirror finish` cut short a `$merge` with `runAsJob`

**Found by** a model-run tester of the mirror. `finish` exited with 0, and a fee was on 1,032 of 20,000 invoices.

**Cause.** `finish` waits for the source's listed jobs, and such a `$merge` was none.

**Fix.** It [is one now](kb1211-merge-half-done.md). A source that still runs 0.6.0 does not list it, so let it end before `finish`.

**Test.** `test_finish_waits_for_a_merge_that_runs_as_a_job`.
