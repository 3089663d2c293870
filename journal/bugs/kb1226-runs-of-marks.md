# KB1226: one string under a collated index stopped the set

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A build over a string of 200,000 Tibetan vowel signs stopped every member's apply, also after a restart.

**Cause.** ICU takes quadratic time for a run of combining marks. Only the bytes of keys were limited, and a small collection is indexed within apply.

**Fix.** A linear pass prices each string first. Requests and new values are refused past the cost of 4,096 marks in a row. Apply leaves a costly
collection to a job, whose scan objects to such a document. See [the design](../design/pricing-collation.md).

**Test.** `test_a_long_run_of_marks_fails_a_build_or_a_write`, `test_costly_documents_meet_every_kind_of_index` and
`Collator.RefusesOnlyLongRunsOfMarks`.

**Cost.** A collated scan that compares such a stored string fails.

## What 0.6.0 had logged or stored

Replaying such an insert, deleting the document, migrating and validating each took as long as the insert did, and none could be stopped.

**Fix.** Apply never makes such a key. For an insert or an update it [gives the index up](../design/measured-steps.md), and a job builds it again. A delete hides the
entries as leftovers, which a scan of the index then removes. A job or a request that needs the key waits for a thread of its own, and can stop waiting.

**What failed.** ICU reads a text through an iterator in `ucol_nextSortKeyPart`, which could have ended the work itself. With that, and with long runs sorted beforehand, a
random test found a key that differed from `ucol_getSortKey`'s on its fifth Vietnamese string, and a run on short strings never ended. Keys must not change, so it was dropped
without finding which of the two was at fault.

**Test.** `tests/e2e/limits/test_old_costly_entries.py`, `CostlyKeysTest` and `StepLimitsTest`.

**Cost.** Up to four abandoned keys go on at the lowest priority until they end or the member restarts. A delete during a migration or a build starts that job again.
A delete within a transaction still makes the key, under the request's time limit.

**Still open.** A migration, a rebuild and `validate` make the key again, which takes as long as the insert did. The attempt to make it quickly is under "What failed".
`tests/known/test_old_runs_of_marks.py` shows it for `validate`.
