# KB729: `with_transaction` gave up when a failover met a waiting `getMore`

**Found by** an independent, model-run check of the promises under load, once in about 44,500 transactions.

**Cause.** The transaction ended while its `getMore` waited for a thread, and the sweep freed the cursor. That gave error 50740, which is meant for a cursor used outside its transaction, and has no label.

**Fix.** Inside its own transaction the error is `NoSuchTransaction`, which is transient.

**Test.** `test_a_get_more_whose_transaction_ends_while_it_waits_for_a_thread_is_transient`.
