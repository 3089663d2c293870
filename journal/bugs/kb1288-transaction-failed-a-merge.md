# KB1288: an open transaction failed a `$merge`

**Found by** an independent, model-run check of 0.6.0. The run failed with error 112 after 11 s, and one with `runAsJob` stayed half done.

**Cause.** A `$merge` was an ordinary transaction, and so waited for the other's lock on a document.

**Fix.** An atomic run takes no locks. They only queue rivals, and each commit checks its documents anyway, so the open transaction now conflicts as with a plain write. A job uses no transaction.

**Test.** `test_an_open_transaction_holds_up_no_merge_and_then_conflicts`.

**Cost.** Transactions that keep committing changes to a match can now make a `$merge` fail with error 112 after 10 s, as plain writes could.
