# KB1226: one string under a collated index stopped the set

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A build over a string of 200,000 Tibetan vowel signs stopped every member's apply, also after a restart.

**Cause.** ICU takes quadratic time for a run of combining marks. Only the bytes of keys were limited, and a small collection is indexed within apply.

**Fix.** A linear pass prices each string first. Requests and new values are refused past the cost of 4,096 marks in a row. Apply leaves a costly
collection to a job, whose scan objects to such a document. See [the design](../design/pricing-collation.md).

**Test.** `test_a_long_run_of_marks_fails_a_build_or_a_write`, `test_costly_documents_meet_every_kind_of_index` and
`Collator.RefusesOnlyLongRunsOfMarks`.

**Cost.** A collated scan that compares such a stored string fails.

**Left.** Where 0.6.0 logged or stored such a string under a committed index, its key must still be made. Replaying that insert, deleting the
document, migrating and validating each take as long as the insert did.
