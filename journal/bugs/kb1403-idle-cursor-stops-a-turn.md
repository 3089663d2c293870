# KB1403: one idle cursor stopped a migration in place on every member

**Found by** a model-run tester of release 0.6.0.

**How it showed.** A follower with an open cursor got the turn, and waited for the cursor. The others said "waiting for this member's turn" for as long as it lasted.

**Cause.** The member served again after a few seconds, but went on asking for the turn, so the leader never took it back.

**Fix.** A member does not ask while it waits for a long cursor, a backup or a copy. It asks again once those have ended.

**Test.** `test_the_others_pass_a_member_that_waits_for_a_cursor`.
