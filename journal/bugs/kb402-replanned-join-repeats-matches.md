# KB402: a join that was planned again repeated some matches and omitted others

**Found by** an independent, model-run check of the fix for KB380, which caused it. No release has it.

**How it showed.** `$lookup` and `$unwind` gave a wrong total with no error, beside an index on `{day, firm, _id}`. 1,413 invoices were counted twice.

**Cause.** The fix assumed that the hash table is in natural order, and skipped as many matches as had been handed on. But the table could be built from a covering index.

**Fix.** It is built by a scan. The skipped matches must also have the checksum of those handed on, or the join fails, so no other difference of order can change an answer.

**Test.** `test_a_join_fails_only_on_a_document_that_is_reached`, with a covering index.

**Cost.** Building the table no longer gains from such an index.
