# KB485: a leader that died before its first tick had not logged its `--members`

**Found by** `test_a_dead_leader_is_replaced_after_an_earlier_replacement`, which failed now and then: 6 of 17 runs at worst, and none of 80 at best.

**How it showed.** A member restarted with a new `--members`, was elected, took a write and was killed, all within 50 ms of the election.
`member add` was then refused because of its old list, as in KB127.

**Cause.** The leader logged changed lists only on a tick.

**Fix.** It also does so as soon as its term's first entry commits.

**Test.** `StaleDisk.ANewLeaderLogsItsSeedsBeforeItsFirstTick` failed without the fix.

**Cost.** None.
