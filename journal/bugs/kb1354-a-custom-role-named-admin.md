# KB1354: a custom role named `admin` became Underway's own

An independent, model-run check of 0.6.0 found it. A MongoDB user who could read one collection administered everything after the mirror.

**Cause.** Roles were judged by their names alone. MongoDB has no built-in `admin`, `archive` or `readWriteDocuments`.

**Fix.** From MongoDB those three names are custom roles, and so obstacles. None is written to MongoDB. `mongorestore` refuses them for a user with a
SCRAM-SHA-1 credential, which only MongoDB makes.

**A dump of one database** lists only that database's custom roles, and does not say where it came from. So at first a MongoDB user with only SCRAM-SHA-256,
and a custom role `admin@admin`, still got Underway's role. Salts and iteration counts are the same in both systems, so they tell nothing.

Now a dump marks each user that has a role of Underway's own, with `underwayRoles`. An unmarked user with such a role on another database is refused if its
`userId` is missing or a UUID of version 4, as MongoDB's always is. Earlier releases drew all bits of the id at random, so their dumps still restore, but for one in
64 of these users. That is a refusal, never a wider right. New ids are of version 4, so that a user who moves to MongoDB is judged as MongoDB's.

A user whose id an earlier release made is dumped with `underwayRoles: false` if it has no such role. MongoDB keeps that field, so the user is judged as MongoDB's when it comes back.
`test_a_user_of_0_6_0_that_a_dump_moved_to_mongodb_is_judged_as_mongodbs` shows that.

**What stays open, and why.** If an earlier release's dump moved such a user to MongoDB, and it got such a custom role there, it still passes for Underway's. Its document is then equal to one in that release's own
dumps, so any rule refuses both or neither, and old dumps must restore. The refusal of one old user in 64 is the same equality, decided the other way. `tests/known/test_access.py` keeps the case.

**Test.** `test_a_custom_role_does_not_become_underways_role_of_that_name` in `tests/e2e/mirrors/test_mirrored_users.py`.
The dump has `test_a_dumped_custom_role_named_admin_is_refused_without_sha_1` and `test_own_roles_come_back_from_a_dump_of_one_database` in `tests/e2e/security/test_dumped_users.py`.
