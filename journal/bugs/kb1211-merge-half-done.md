# KB1211: a failover left a `$merge` with `runAsJob` half done

**Found by** a model-run reading of the manual. The same comment on an update promises that the next leader finishes it.

**Cause.** Each batch was a transaction of its own, and nothing recorded the run. A repeat then merged the early results twice.

**Fix.** It is [a real job](../design/merge-jobs.md), which saves its results first. An error of the pipeline now changes nothing either.

**Test.** `tests/e2e/queries/test_merge_jobs.py`. The test that expected the batches to stay after a failover described the bug, and these replace it.

**Cost.** See the design note. The job creates a missing target even if it has no result, and is refused until every member runs 0.6.1.
