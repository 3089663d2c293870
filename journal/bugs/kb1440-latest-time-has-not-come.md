# KB1440: an archive claimed times that had not come

**Found by** a model-run tester of the fixes for archives.

**How it showed.** After the clocks were an hour ahead, `archive status` gave a `latest` in the future, and the archive's age was 0 for that hour, even with no archiver.

**Cause.** Both went by the stamps, which stand still after a setback.

**Fix.** If its last slices have one time, `archive status` reads the last for the time that the clocks showed. The archiver reports that time to the set, and a set whose
mark is in the future shows no age, which the manual's alarm covers.

**Test.** `test_an_archive_claims_no_time_that_has_not_come`.
