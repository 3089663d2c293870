# KB372: two members behind one link that lost large packets kept the lead between them

**Found by** an independent, model-run check of the core.

**How it showed.** Five members ran in two sites, with the leader in the smaller. The link between the sites lost packets of over 1,400 bytes.
The leader and its neighbour yielded to each other, and no write was taken in 60 s.

**Cause.** A leader whose entries did not arrive asked only the followers with the longest log, and that was its neighbour.

**Fix.** It prefers a follower that its entries do not reach, if a majority would vote for that one's log. Votes and messages are unchanged.

**Test.** `Health.ALeaderWhoseEntriesReachOnlyItsNeighbourYieldsToTheMajority`, and the simulator's trial `kEntriesLostBetweenSites`, which failed
21 of 1,000 seeds without the fix. The trial first expected the smaller site to turn unhealthy, but the simulator's copies pass that link.

**Cost.** The entries that only the smaller site holds are rolled back. None of them was acknowledged.
