# KB1580: a legal `updateMany` made members give up a unique index

A model-run test of the fixes for 0.6.1 found it, and no release has it. **How it showed.** Beside updates by `_id`, during a migration or a restart, members logged that the statement was too costly for an index that it never touched.

**Cause.** A commit that is not prepared goes through all of its pieces against the present documents. Writes that had been withdrawn then seemed to undo the other clients' changes,
and [their entries were counted](../design/measured-steps.md) before the withdrawals were seen.

**Fix.** The commit names its withdrawn writes, so they are skipped. Before set version 7 it names only the last of them.

**Test.** `StepLimitsTest.AWithdrawnWriteCostsNoIndex`.
