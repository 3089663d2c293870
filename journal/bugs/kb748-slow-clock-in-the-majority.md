# KB748: cluster times stood still while the majority needed a slow clock

**Found by** the project's own runs.

**How it showed.** With one of three members dead and another a day behind, the seconds of cluster times stopped, and those times could not be restored.

**Cause.** A stamp used only a time that a majority's clocks had reached.

**Fix.** A clock that is over 5 s behind the last stamp is wrong, since a majority had reached that. In a set of three or more, stamps then move toward the median, at no more
than twice the steady clock's pace. Until they get there, as after an outage, they are marked late. Taking the median at once lost: stamps never fall, so a second wrong
clock could put them years ahead. Moving at the normal pace lost too, since it never makes up an outage.

**Tests.** `MajorityClock.StampsPassOverAClockThatIsFarBehindThemAtABoundedPace` and `test_cluster_times_move_on_beside_a_slow_clock_and_a_dead_member`.

**Expiry** cannot be undone, so it waits for a majority's clocks. Release 0.6.1 went on from a time that a majority had once reached, by as much as the slow clock had moved since.
That needed the readings of dead members, which let one wrong clock delete every document ([KB1901](kb1900-remembered-clock-readings.md)), so it was taken out again.

**Not covered.** A leader beside one slow clock hears the same as a leader whose own clock is fast beside a right one. The last stamp can show that the other clock is wrong, but not that its own is right.
`underway_expiry_delay_seconds` shows the case.

**Expected failure.** `tests/known/test_wrong_clocks.py` shows what is left.
