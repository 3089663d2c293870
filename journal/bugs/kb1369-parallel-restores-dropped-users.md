# KB1369: restores of several databases at once dropped their users

An independent, model-run check of 0.6.0 found it. Three `mongorestore --restoreDbUsersAndRoles --drop` ran at once, all exited with 0, and the databases had no
users.

**Cause.** Each restore drops `admin.tempusers` before and after its work. The merge took a missing collection for a dump with no users.

**Fix.** A merge with no users drops none. The leader also remembers which users were staged, and a merge fails if any of its database's have gone. After a
failover that memory is empty, and the first rule still holds.

Refusing every missing collection was the first idea. A trial showed that `mongorestore` sends the merge for a dump with no users too, as a directory, with
`--gzip` and as an archive. Those restores would have failed before their indexes.

**The first fix broke a promise.** With `--drop`, a dump's users replace the present ones, and a dump with none then kept them, with exit code 0. Now the merge drops
them if it can prove that the dump has none: its connection listed collections in this term, as `mongorestore` does before it stages anything, and nobody has
staged a user since. Without that proof it fails and changes nothing. Trusting the leader's memory alone was rejected, since a failover or a second restore of the
same database empties it.

**Test.** `test_a_restore_whose_staged_users_are_gone_changes_none` in `tests/e2e/security/test_dumped_users.py`.
`test_a_restore_of_a_dump_with_no_users_replaces_the_users` in `tests/clients/scenarios.py` runs the real tool.
