# KB1660: a stored field took the place of the text score

**Found by** a model-run tester of this release's fixes.

**How it showed.** A field whose name was U+FFFF and `textScore` was returned as the score, and `$out` saved the score in its place.

**Cause.** The score travels in a field of that name.

**Fix.** A query that asks for the score of such a document fails with error 2. A name that is not valid UTF-8 was rejected, since `explain` shows it to drivers.

**Test.** `test_a_stored_field_never_passes_for_the_score`.

**Cost.** Each scored document's field names are read once more. That was not timed.
