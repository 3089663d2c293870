# KB725: a dump succeeded and left things out

**Found by** an independent, model-run check.

**How it showed.** `mongodump` exited 0 without the users, the storage format, and the collections in `config` and `local`. A dump of MongoDB that had a user could not be restored.

**Fix.** An administrator of everything can read the users as `admin.system.users`, and `_mergeAuthzCollections` restores them. The format travels as a comment among the options of a collection, which MongoDB ignores. New collections in `config` and `local` are refused. Those that exist stay, and are dumped only with `--db`.

**Test.** `test_dumped_users.py`, and `test_dump_and_restore_keep_users_and_formats`.
