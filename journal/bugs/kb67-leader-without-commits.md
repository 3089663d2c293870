# KB67: a leader that could not commit stayed, though a healthy majority could have elected another

**Found by** an independent, model-run check of the core.

**How it showed.** The leader's disk hung, or its neighbour was copying, and it lost its link to some followers. No write was taken for as
long as the fault lasted.

**Cause.** The leader kept its quorum by heartbeats, and counted those that it could not reach as unable to do better. The follower that
still heard it refused every pre-vote, and never stood, though only its log was long enough to win.

**Fix.** A follower calls its leader stalled once entries that it has synced have waited 2 s with no commit. It then grants pre-votes, and
stands itself if some voter asks for one. In a set that is slow everywhere no majority has synced anything, so the leader stays. Making
the leader yield whenever it is stalled and misses a voter was rejected: a slow set with one dead member would keep changing leaders.

One seed of 100,000 then failed: with short election timeouts, the follower forgot the voter's wish between two of its requests.

**Test.** `Health.ALeaderThatKeepsAQuorumOfHeartbeatsButCannotCommitIsReplaced`,
`Health.ASetThatIsSlowEverywhereKeepsItsLeaderThoughAMemberIsCutOff`, and the simulator's trial `kLogHangsHalfCutOff`.

**Cost.** None. Votes and messages are unchanged.
