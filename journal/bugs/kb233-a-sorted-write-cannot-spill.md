# KB233: `findAndModify` with a sort failed unless an index gave the order

**Found by** an independent, model-run check of what clients can send.

**How it showed.** On 12 documents of 15 MB it failed with error 292. With an index, or as a `find`, it worked.

**Cause.** A sorted write keeps the best eight documents, in case others change the first, and its sort had nowhere to spill.

**Fix.** It spills as a read does.

**Test.** `test_a_write_that_sorts_large_documents_without_an_index`.

**Cost.** None.
