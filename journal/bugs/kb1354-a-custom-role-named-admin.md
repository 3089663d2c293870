# KB1354: a custom role named `admin` became Underway's own

An independent, model-run check of 0.6.0 found it. A MongoDB user who could read one collection administered everything after the mirror.

**Cause.** Roles were judged by their names alone. MongoDB has no built-in `admin`, `archive` or `readWriteDocuments`.

**Fix.** From MongoDB those three names are custom roles, and so obstacles. None is written to MongoDB. `mongorestore` refuses them for a user with a
SCRAM-SHA-1 credential, which only MongoDB makes.

**A dump of one database** lists only that database's custom roles, and does not say where it came from. So at first a MongoDB user with only SCRAM-SHA-256,
and a custom role `admin@admin`, still got Underway's role. Salts and iteration counts are the same in both systems, so they tell nothing.

Now a dump marks each user that has a role of Underway's own, with `underwayRoles`, which lists those roles ([KB1753](kb1753-a-mark-that-outlived-a-move.md)). An unmarked user with such a role on another database is refused if its
`userId` is missing or a UUID of version 4, as MongoDB's always is. Earlier releases drew all bits of the id at random, so their dumps still restore, but for one in
64 of these users. That is a refusal, never a wider right. New ids are of version 4, so that a user who moves to MongoDB is judged as MongoDB's.

A user whose id an earlier release made is dumped with an empty `underwayRoles` if it has no such role. MongoDB keeps that field, so the user is judged as MongoDB's when it comes back.
`test_a_user_of_0_6_0_that_a_dump_moved_to_mongodb_is_judged_as_mongodbs` shows that.

**A user that an earlier release's dump moved to MongoDB** keeps its id there, and so still passed. With the real tools, both a dump of its database and a whole dump without the roles made it an administrator. Two rules now refuse those:

- An id counts only in a dump of everything. In a dump of one database, an unmarked user's role of such a name on another database is always refused.
- If any staged user has a SCRAM-SHA-1 credential, the whole dump is MongoDB's, whatever ids and marks its other users have. MongoDB gives one to every user by default, and Underway never dumps one.

An operator who knows that the dump is Underway's says so with `--tempUsersColl=tempusers_of_underway`, which the error names. A stock `mongorestore` has no other way to tell the set anything.
The first rule costs that option for an old dump of one database whose user has such a role elsewhere.

**What stays open, and the attempt that failed.** The case remains for a whole dump of MongoDB whose roles the operator has left out, and in which no user has SCRAM-SHA-1. The member then receives just what a whole dump of 0.6.0 sends.
A build that asked for the option there too passed the test in `tests/known/test_access.py`. But it refused a plain `mongorestore` of a real dump of 0.6.0 with the manual's first user, `ops admin`, and ended it before its indexes.
Every set that was deployed by the manual has such a user, so that was undone.

**Test.** `test_a_custom_role_does_not_become_underways_role_of_that_name` in `tests/e2e/mirrors/test_mirrored_users.py`.
The dump has `test_a_dumped_custom_role_named_admin_is_refused_without_sha_1` and `test_own_roles_come_back_from_a_dump_of_one_database` in `tests/e2e/security/test_dumped_users.py`.

`test_an_id_of_0_6_0_proves_nothing_in_a_dump_of_one_database` and `test_one_user_of_mongodb_shows_that_the_whole_dump_is_mongodbs` there show the two rules.
