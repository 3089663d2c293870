# KB550: a repeated force took the set's own survivors for another set's

**Found by** an independent, model-run check of the last fixes.

**How it showed.** Survivors without logs were forced, and the command was repeated while they copied the new leader. It advised mounting the right disk.

**Cause.** The fix of KB533 compares the survivors' sets first, and such a force gives the set a new id.

**Fix.** Under a leader, the refusal says that the set needs no force.

**Test.** `test_a_force_under_a_leader_does_not_blame_a_store_that_is_being_replaced`.

**Cost.** None.
