# KB1267: the way back of one database dropped and overwrote the old set's users

An independent, model-run check of 0.6.0 found it. A user lost its role on another database and got its replaced password back. Another was dropped.

**Cause.** The way back took the old set's originals for its own copies, and took a user who no longer belonged to the database for a dropped one.

**Fix.** The record has a checksum of each user as it was copied. A way back changes a user only while the old set still has that version, and names the others.
A user is dropped only if the source lacks it. One that has gained roles elsewhere is followed with only its roles on the mirrored database.

**Test.** `test_the_way_back_of_a_database_spares_the_old_sets_users` in `tests/e2e/mirrors/test_mirrored_users.py`.
