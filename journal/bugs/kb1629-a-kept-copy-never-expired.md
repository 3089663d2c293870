# KB1629: `abort --forget` left a MongoDB target's TTL indexes switched off

A model-run test of the fixes for 0.6.1 found it. **How it showed.** After an abort in the middle of the builds, the indexes that were done kept an expiry of 68 years.

**Cause.** Their true times were saved only after all builds of a round.

**Fix.** Each collection's times are saved before its indexes are built, in a record of their own. Restoring them waits for a build that is still running. It costs one majority write for each match of such a collection.

**Test.** `test_a_copy_that_is_kept_in_the_middle_of_its_builds_expires` in `mirrors/test_giving_up.py`.
