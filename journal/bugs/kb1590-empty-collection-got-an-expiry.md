# KB1590: a firm's move gave the target's empty collection a TTL index

A model-run test of the fixes for 0.6.1 found it, and no release has it. **How it showed.** Another firm then wrote there, and lost all of its documents.

**Cause.** [KB1535's fix](kb1535-a-discarded-move-could-not-begin-again.md) let an empty collection gain the source's indexes, of every kind.

**Fix.** The TTL indexes of a collection that the target has must be equal, whether or not it is empty.

**Test.** `test_an_empty_collection_of_the_target_gets_no_expiry`.
