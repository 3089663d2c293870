# KB45: with Node.js, a follower read missed the client's own write

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** With `secondaryPreferred` and no session, about one read in a hundred returned the total from before the update that had
just been acknowledged.

**Cause.** That driver sends the cluster time that it has seen on the connection, not in the whole client.

**Fix.** A follower read from a driver that calls itself `nodejs`, as Mongoose and mongosh do, first asks the leader for its commit
position. A member that is not advertised and knows no leader answers from what it has, so a survivor still serves direct reads.

**Test.** `tests/e2e/test_driver_habits.py`: `test_a_follower_asks_the_leader_what_a_node_client_may_have_seen`.

**Cost.** Each such read waits for a quorum round, which concurrent reads share, and fails retryably while an advertised member has no
leader.
