# KB1247: the leader kept the validators of dropped collections

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Late writes of transactions to 760 dropped collections left 2.5 GB on an idle leader.

**Cause.** They put rules into the cache after the drop had cleared that name.

**Fix.** Rules are cached only under a name that exists and is not being redefined.

**Test.** `SequencerTest.TheRulesOfADroppedCollectionLastOnlyAsLongAsTheirUse`.
