# KB330: a late message revived a founder's outdated boot

**Found by** the simulator, at seed 71,180 of 100,000. It was not shown on real processes.

**How it showed.** A founder moved to another machine and back, and a message of its first boot arrived seconds late. A leader that had been deposed
meanwhile counted the old disk towards its majority, and answered a leader read from old data.

**Cause.** The fix of KB1 has a leader log no nonce twice. It remembered only the nonces that it logged from set version 6 on, and founders are
verified before the version is raised.

**Fix.** It remembers every nonce that it logs.

**Test.** `Boots.OfAFounderAreNotRevivedByALateMessage` in `tests/unit/raft/moved_member_test.cc`.

**Cost.** None.
