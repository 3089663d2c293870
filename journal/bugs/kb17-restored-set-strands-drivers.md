# KB17: running drivers never accepted the leader of a set restored at the same addresses

**Found by** the project's own documents, which told users to restart their clients.

**How it showed.** "No primary available for writes", while a new client could write.

**Cause.** `electionId` was a constant and the term. A restored set begins at term 1, and drivers trust only the greatest id that they have
seen.

**Fix.** The second in which the set was founded, or last forced, comes before the term. The constant stays until set version 6 has
committed, because an older release may lead until then.

**Test.** `tests/e2e/test_restored_set.py`.

**Cost.** `electionId` rises once within a term, at the end of an upgrade. It relies on the new set's clock being past the old set's
founding.
