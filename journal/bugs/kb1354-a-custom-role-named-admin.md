# KB1354: a custom role named `admin` became Underway's own

An independent, model-run check of 0.6.0 found it. A MongoDB user who could read one collection administered everything after the mirror.

**Cause.** Roles were judged by their names alone. MongoDB has no built-in `admin`, `archive` or `readWriteDocuments`.

**Fix.** From MongoDB those three names are custom roles, and so obstacles. None is written to MongoDB. `mongorestore` refuses them for a user with a
SCRAM-SHA-1 credential, which only MongoDB makes.

A dump of one database does not say where it came from. So a MongoDB user there that has only SCRAM-SHA-256, and a custom role of `admin` with one of those
names, still gets Underway's role. Refusing it would also refuse Underway's own dumps.

**Test.** `test_a_custom_role_does_not_become_underways_role_of_that_name` in `tests/e2e/mirrors/test_mirrored_users.py`.
