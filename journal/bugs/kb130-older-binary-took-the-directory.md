# KB130: 0.4.1 started on the directory of a set at version 6

**Found by** an independent, model-run check of the operator's tools, before any release had it.

**How it showed.** A member that was rolled back to 0.4.1 started, could lead, and as a follower passed for healthy with no entries.

**Cause.** The set version had been raised to 6, and the store's version had not.

**Fix.** The store's version is 6, and a `static_assert` ties the two. Opening a store raises its marker, and nothing else changes.

**Test.** `test_an_old_directory_answers_the_same`.

**Cost.** As with earlier releases, going back takes an empty directory.
