# KB1728: one user's id made another user an administrator

**Found by** a model-run tester of the fix for KB1696, which caused it. No release has it.

**How it showed.** A dump of MongoDB had one user that came from 0.6.0, and another with a custom role `admin`. After a restore without the roles, the second could read every database.

**Cause.** One id that MongoDB cannot make spoke for the whole dump, but MongoDB keeps such ids.

**Fix.** Each user is judged alone again. That undoes half of the fix for [KB1696](kb1696-whole-dump-of-0-6-0-refused.md), since a refusal is the lesser harm.

**Cost.** One in 64 users with `admin`, `archive` or `readWriteDocuments` in a dump of 0.6.0 or earlier is refused, whatever other users it has.

**Test.** `test_one_user_of_an_earlier_release_does_not_speak_for_the_others_in_its_dump`.
