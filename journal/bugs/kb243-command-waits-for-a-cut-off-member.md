# KB243: one follower that was cut off stopped `migrate DATABASE` after its first collection

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The command waited without end for a member that the operator reached and the set did not.

**Cause.** It waited for every member that answered `hello`.

**Fix.** A member that does not serve, and that the leader does not hear, counts as down. A majority must still have finished.

**Test.** `test_a_command_does_not_wait_for_a_member_that_is_cut_off`.

**Cost.** One status request for each poll while such a member is unfinished.
