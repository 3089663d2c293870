# KB1592: a batch with many index entries never fitted into MongoDB's transaction

A model-run test of the fixes for 0.6.1 found it, and no release has it. **How it showed.** A way back with 600 documents of 2,000 index entries each stood still, while MongoDB rolled back 265 transactions.

**Cause.** The fix of KB1251 made each batch a transaction, and repeated an aborted one at the same size.

**Fix.** A batch is halved at any abort. One document that no transaction can hold is written after the check, as before that fix, so for it alone a late write can still land.

**Test.** `test_a_way_back_halves_a_batch_that_no_transaction_holds`, whose relay refuses as MongoDB does. The tester's script has the real cache.
