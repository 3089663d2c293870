# KB104: two administrators dropped each other

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** The only two users each sent `dropUser` of the other at once. Both succeeded, and the set then let any local
connection create a first user.

**Cause.** The caller's rights were checked when the request arrived. The change was conditional only on the target's record.

**Fix.** Every catalog change that a user asks for carries a precondition, which the leader checks against the catalog that the change is
about to alter: the caller still exists and has each role that it had. The log entry is unchanged.

**Test.** `test_two_administrators_cannot_remove_each_other`.

**Cost.** A catalog change fails with error 13 if its caller lost any role while it waited, even a role that the change did not need.
