# KB182: a Node.js follower read failed in an ordinary failover

**Found by** an independent, model-run check of the latest fixes.

**How it showed.** After a leader's kill, `secondary` reads reached the program with "no leader could confirm this read".

**Cause.** The fix of KB45 asks the leader, and failed at once without one. The driver's one retry came as quickly. No release had this bug.

**Fix.** The follower asks again every 50 ms, for up to 10 s, while it is still advertised. It never answers such a read without the leader.

**Test.** `test_a_node_clients_follower_read_waits_out_an_election`.

**Cost.** Such a read waits for the election. With a majority down it still fails, until drivers stop choosing that member.
