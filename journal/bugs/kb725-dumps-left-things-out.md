# KB725: a dump succeeded and left things out

**Found by** an independent, model-run check.

**How it showed.** `mongodump` exited 0 without the users, the storage format, and the collections in `config` and `local`. A dump of MongoDB that had a user could not be restored.

**Fix.** An administrator of everything can read the users as `admin.system.users`, and `_mergeAuthzCollections` restores them. The format travels as a comment among the options of a collection, which MongoDB ignores. New collections in `config` and `local` are refused. Those that exist stay, and are dumped only with `--db`.

**Test.** `test_dumped_users.py`, and `test_dump_and_restore_keep_users_and_formats`.

**In 0.6.1.** A user who may read `admin` but not the users now finds `system.users` listed, so its dump of everything fails. An old collection in `config` or `local`
is an obstacle to a mirror of a whole Underway set. The tests are `test_a_dump_has_the_users_or_fails` and `test_reserved_databases.py`.

**Old collections in `config` and `local`.** `mongodump` passes over those databases by itself. So while such a collection exists, the set fails that tool's list of databases, and names the collection and the remedy.
That was first rejected, since it stops a nightly dump. But only sets with such collections are stopped, one rename ends it, and their dumps were incomplete. A dump with `--db` works as before.
The tool is known by the name in its handshake, which release 100.13 keeps even if its URI has an `appName`. The test is `test_a_dump_that_would_lack_an_old_collection_of_config_fails`.
