# KB280: an open transaction kept a large `updateMany` from committing

**Found by** an independent, model-run check of the core.

**How it showed.** Beside a transaction that began before an index change, a statement of 0.3 s took 30 s, and ended only when the transaction did.

**Cause.** The transaction asked for the rules of its older catalog, which evicted the current ones from the sequencer's cache. The statement took the
new object for a redefinition, and began again.

**Fix.** Transactions have a cache of their own. The statement then took 0.5 s.

**Test.** `SequencerTest.ATransactionsOlderCatalogDoesNotReplaceTheRulesOfOtherWrites`.

**Cost.** A second copy of the rules of each collection that transactions write.
