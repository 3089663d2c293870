# KB331: a migration waited for a hung member although a majority could finish

**Found by** the simulator, at seed 252,068 of 300,000. It was not shown on real processes.

**How it showed.** Of three members one had switched, one hung, and the leader was ready to switch. It never got its turn.

**Cause.** The leader's own job had once stood still for 10 s, and a member counts as stuck until it advances, which takes a turn. The turn that nobody else
wants always went to the same one of the stuck members. Turns at copying had the same fault.

**Fix.** Stuck members hold such a turn for 10 s each, and the one that has gone longest without it is next.

**Test.** `AMemberThatOnceHungSwitchesBesideOneThatStillHangs` and `MembersThatHangTakeTurnsAtCopying` in `tests/unit/coordinator/coordinator_test.cc`.

**Cost.** Two log entries every 10 s while several members are stuck.
