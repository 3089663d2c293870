# KB1753: a dump's mark spoke for a role that the user got in MongoDB

**Found by** a model-run tester. The fix of [KB1354](kb1354-a-custom-role-named-admin.md) had this gap, and no release has the mark.

**How it showed.** A user with `readWriteDocuments` went to MongoDB in a dump, and there got a custom role `admin` that read one collection. A dump of its database then made it an administrator of everything in Underway.

**Cause.** The mark was `underwayRoles: true`. It named no role, and MongoDB keeps it through `updateUser`.

**Fix.** The mark lists each such role with its database, and speaks only for those.

**Not covered.** A user can come back with the very role that it had in Underway, even if MongoDB has a narrower custom role of that name on the same database. Its document is then the one that Underway dumped. It takes a dump that
does not list that role, and in which no user has SCRAM-SHA-1.

**Test.** `test_a_dumps_mark_speaks_for_no_role_that_the_user_got_in_mongodb` in `tests/e2e/security/test_dumped_users.py`.
