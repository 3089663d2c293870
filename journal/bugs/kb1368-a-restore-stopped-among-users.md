# KB1368: `mongorestore --drop` stopped halfway through the users

An independent, model-run check of 0.6.0 found it. If the restoring user had a role that its namesake in the dump lacked, the restore failed with some users
changed, and built no index.

**Cause.** Each user is one entry, and each entry requires that the caller still has its roles. The restore's own change of the caller failed all that came
after it.

**Fix.** The caller changes last, and drops come after additions.

One entry for all users would also be atomic through a failover. That needs a new kind of record, and so a new set version, and was not done. A failover in the
middle still fails the restore, which must be repeated. By then no user has been dropped unless all of the dump's are there.

**Test.** `test_a_restore_that_changes_its_own_user_changes_all` in `tests/e2e/security/test_dumped_users.py`.
