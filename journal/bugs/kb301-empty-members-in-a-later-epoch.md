# KB301: a set that was restored in place never elected a leader, if the old one had been forced

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The members were emptied one at a time, so an empty one ran for a moment beside an old one. Afterwards each waited for
the other two, through restarts.

**Cause.** The empty member took the old set's term, and passed it on. A log from before the term's epoch may neither stand nor get a
vote, and an empty log counted as one.

**Fix.** Members that have never held an entry may stand and vote for one another in any epoch. They still need the vote of everyone in
their `--members`, so they can found only what they could have founded in epoch 0.

**Test.** `test_a_set_that_was_once_forced_can_be_restored_one_member_at_a_time`.

**Cost.** None.
