# KB1368: `mongorestore --drop` stopped halfway through the users

An independent, model-run check of 0.6.0 found it. If the restoring user had a role that its namesake in the dump lacked, the restore failed with some users
changed, and built no index.

**Cause.** Each user is one entry, and each entry requires that the caller still has its roles. The restore's own change of the caller failed all that came
after it.

**Fix.** The caller changes last, and drops come after additions.

A failover in the middle still left some users changed. So from [set version 8](../design/set-version-8.md) all changes are one entry, `SetUsers`, which applies
whole or not at all. A member of 0.6.0 reads no entry that changes two users. So beside one, a newer leader refuses a restore that would change several, before it changes any. Users that the dump
leaves as they are do not count. A mirror still gets the ordered entries, since it repeats its changes until the users match.

**Cost.** During an upgrade, such a restore ends before it builds any index ([KB763](kb763-refused-users-end-a-restore.md)). Its error says how to go on. At first that cost was judged too high, but an independent, model-run review
asked for the refusal: an upgrade is short, and a refusal leaves the users in a known state.

**Test.** `test_a_restore_that_changes_its_own_user_changes_all` in `tests/e2e/security/test_dumped_users.py`.
`test_no_snapshot_has_a_part_of_a_restores_users` there, and `UsersChangeTogetherOrNotAtAll`, show the single step, and `test_beside_a_member_of_0_6_0_a_restore_changes_one_user_or_none` the refusal.

**What is left.** A leader of 0.6.0 logs the users one by one, whatever newer members do. `test_a_failover_leaves_all_of_a_restores_users_or_none` in `tests/known/test_beside_0_6_0.py` shows that.

**Closed in 0.7.0,** which refuses a member of 0.6.0. Its expected failure went with it.
