# KB744: with a member down, a slow leader wrote dates that later expired

**Found by** an independent, model-run check of KB720's fix.

**Cause.** The leader kept its own clock unless a majority of all voters outvoted it, and it had heard only one of the other two.

**Fix.** Dates use the median of the clocks that were heard, and the later one in a tie.

**Test.** `test_a_slow_leader_writes_true_dates_while_a_member_is_down`, and two unit tests of `MajorityClock`.

**Cost.** In such a tie a fast follower makes dates late, which deletes nothing.
