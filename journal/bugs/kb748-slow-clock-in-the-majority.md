# KB748: cluster times stood still while the majority needed a slow clock

**Found by** the project's own runs.

**How it showed.** With one of three members dead and another a day behind, the seconds of cluster times stopped, and those times could not be restored.

**Cause.** A stamp used only a time that a majority's clocks had reached.

**Fix.** A clock that is over 5 s behind the last stamp is wrong, since a majority had reached that. In a set of three or more, stamps then move toward the median, at no more
than twice the steady clock's pace. Until they get there, as after an outage, they are marked late. Taking the median at once lost: stamps never fall, so a second wrong
clock could put them years ahead. Moving at the normal pace lost too, since it never makes up an outage.

**Tests.** `MajorityClock.StampsPassOverAClockThatIsFarBehindThemAtABoundedPace` and `test_cluster_times_move_on_beside_a_slow_clock_and_a_dead_member`.

**Not covered.** Expiry cannot be undone, so it still waits for a majority's clocks. A slow clock that is not behind the last stamp cannot be told from a right one, and
stamps follow it. In a set of two, one clock is no minority.

**Expected failure.** `test_documents_expire_beside_a_slow_clock_and_a_dead_member` in `tests/known/test_wrong_clocks.py` shows what is left.
