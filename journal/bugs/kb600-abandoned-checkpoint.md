# KB600: a donor kept the checkpoint of a copy that had been given up

**Found by** an independent, model-run check of the fixes to members, as a lead.

**How it showed.** A member began a copy and then served without it: the copy was called off, or its own disk came back. The donor's `outgoing/` still
held the checkpoint two minutes later, and with it the space of any table that had been replaced since.

**Cause.** A receiver that gives up does not say so, and a member's checkpoint is kept for at least 15 idle minutes, so that its copy can resume.

**Fix.** The donor closes a checkpoint that has been idle for 5 s if its receiver gossips that it serves. That needs no message, which a crash could lose.

**Test.** `test_a_donor_frees_the_checkpoint_of_a_member_that_serves_without_it`.

**Cost.** None.
