# KB612: a leader whose only majority needed a copying member stayed

**Found by** a model-run reading of why the set of KB610 did not recover by itself.

**How it showed.** Of five members one was dead, one copied a store, and the leader was cut off from a third. No write was taken in 25 s, though the
fifth reached a working majority.

**Cause.** The copying member answers heartbeats, so the leader kept its quorum. It holds no uncommitted entry, so it saw no stall and gave nobody its pre-vote.

**Fix.** The rule for a slow majority takes a copying member for the slowest of all. That holds too for a leader that has yet to commit its first entry. Writes then resumed after 3.8 s.

**Tests.** `test_writes_do_not_wait_for_a_copy_that_another_leader_would_not_need` and `SlowMajority.ALeaderWhoseMajorityWaitsForACopyHandsOver`.

**Cost.** One change of leader. Like that rule, it acts only if no voter in the leader's reach runs 0.5.0 or earlier.
