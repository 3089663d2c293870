# KB251: a user with no role could make the set pin snapshots

**Found by** an independent, model-run reading of the commands.

**How it showed.** An `aggregate` with the read concern `snapshot`, by a user with no role, failed with 239 and not with 13: its snapshot had
been sought first. No document was returned.

**Cause.** `aggregate` checks the right to read in its handler, which runs after the snapshot is pinned.

**Fix.** Every read at a snapshot, or in a transaction, needs that right at admission.

**Test.** `test_a_user_with_no_role_is_refused_before_a_snapshot_is_sought`.

**Cost.** None.
