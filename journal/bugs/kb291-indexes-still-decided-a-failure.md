# KB291: indexes still decided whether a failing expression failed a request

**Found by** an independent, model-run check of the fix for KB213.

**How it showed.** A sorted `findAndModify` failed on a later document's division by zero, but only with two indexes. `$sort`, `$unwind`, `$limit` failed
by a scan and answered by an index.

**Cause.** A race of plans reads results ahead, and let their failures out. A sort placed a failure in its order only under a limit that the plan knew of.

**Fix.** A trial keeps the failure behind its results. Every sort places it.

**Test.** `test_an_expression_fails_only_on_a_document_that_is_reached`.

**Cost.** A sort with no limit that meets a failure reads the collection again, and may return batches before it fails, as it does by an index.
