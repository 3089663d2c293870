# KB1663: deleting a costly document starts a migration over

A model-run test of the fix for KB1555 found it.

**How it showed.** Release 0.6.0 had stored a long run of combining marks under an index with a collation. Its delete, late in a migration's scan, made all three members scan again from the start.

**Cause.** A delete must name the document's entries in the next copy, and making their keys could take hours. So the member gave up that copy, which was the chosen cost of KB1555's fix.

**Fix.** Most such keys are now [quick to make](kb1226-runs-of-marks.md). For an index that is not ready, a delete prices the document by what its keys truly cost, at 32 times the size of such a string. If that is
within the limit of any document, it removes the entries as usual.

**Test.** `test_deleting_a_run_of_marks_keeps_the_work_of_a_migration`.

**Cost.** Apply spends up to about 2 s for each index on such a delete.

**Still open** for a string whose key only ICU can make, for over 2 MiB of such strings, and for a document past the limit on collated text. It costs work, and no data.
Recording a leftover for the next copy was considered. But the scan that removes one reads only an index's tables, and misses what a job holds in its sorted runs or its buffer.
`tests/known/test_costly_delete_in_a_migration.py` shows the first case.
