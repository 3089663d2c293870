# KB304: one cut-off follower with an old password failed the operator's commands

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A password was changed while a follower was cut off from the others. `status`, `jobs`, `index create` and rollouts
then said only "Authentication failed."

**Cause.** The follower checks its own copy of the users, and a refused login on any member ended the command.

**Fix.** While another member leads, a refused login counts as that one member being behind. `status` names it. A wrong password
still fails at the leader.

**Test.** `test_a_follower_that_missed_a_change_of_password_fails_no_command`.

**Cost.** None.
