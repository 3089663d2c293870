# KB748: cluster times stood still while the majority needed a slow clock

**Found by** the project's own runs.

**How it showed.** With one of three members dead and another a day behind, the seconds of cluster times stopped, and those times could not be restored.

**Cause.** A stamp used only a time that a majority's clocks had reached.

**Fix.** A clock that is over 5 s behind the last stamp is wrong, since a majority had reached that. In a set of three or more, stamps then move toward the median, at no more
than twice the steady clock's pace. Until they get there, as after an outage, they are marked late. Taking the median at once lost: stamps never fall, so a second wrong
clock could put them years ahead. Moving at the normal pace lost too, since it never makes up an outage.

**Tests.** `MajorityClock.StampsPassOverAClockThatIsFarBehindThemAtABoundedPace` and `test_cluster_times_move_on_beside_a_slow_clock_and_a_dead_member`.

**Expiry** cannot be undone, so at first it still waited for a majority's clocks. But a clock that is behind still measures durations. Expiry now goes on from a time that a majority had reached, by the least that
the leader's steady clock and enough other members' clocks have each moved since. It never passes the leader's wall clock or the median. The first draft lacked the median: a fast leader would have carried on a time that the
third member had taken back. The tests are `test_documents_expire_beside_a_slow_clock_and_a_dead_member` and three in `majority_clock_test.cc`.

**Not covered.** A leader that has heard only the slow clock since it started has no such time, and so has one whose only peer's clock has just stepped back. It hears the same as a leader whose own clock is fast beside a right one,
so going on would let one wrong clock delete fresh documents. The last stamp can show that the other clock is wrong, but not that its own is right. In a set of two, one clock is no minority.

**Expected failure.** `tests/known/test_wrong_clocks.py` shows what is left.
