# KB1368: `mongorestore --drop` stopped halfway through the users

An independent, model-run check of 0.6.0 found it. If the restoring user had a role that its namesake in the dump lacked, the restore failed with some users
changed, and built no index.

**Cause.** Each user is one entry, and each entry requires that the caller still has its roles. The restore's own change of the caller failed all that came
after it.

**Fix.** The caller changes last, and drops come after additions.

A failover in the middle still left some users changed. So from [set version 8](../design/set-version-8.md) all changes are one entry, `SetUsers`, which applies
whole or not at all. A set with an older member keeps the ordered entries, which is no worse than what its older leaders do.

**Test.** `test_a_restore_that_changes_its_own_user_changes_all` in `tests/e2e/security/test_dumped_users.py`.
`test_no_snapshot_has_a_part_of_a_restores_users` there, and `UsersChangeTogetherOrNotAtAll`, show the single step.

**Expected failure.** `test_a_failover_leaves_all_of_a_restores_users_or_none` in `tests/known/test_beside_0_6_0.py` shows what is left.

**Why that has no fix.** A member of 0.6.0 reads no entry that changes two users, and as leader it logs them one by one whatever newer members do. A newer leader could refuse such restores, but that would take them from every
mixed set, and still leave the older leader's.
