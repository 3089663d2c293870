# KB270: a Node.js client with an old view read from a follower that was cut off

**Found by** an independent, model-run check of the fix for KB230.

**How it showed.** A driver that polls, or is busy, still took a follower for a secondary over 3 s after it was cut off, and opened a new connection
to it. In one run, about 300 of 600 reads missed the client's own write.

**Cause.** The member took any read on a new connection for a direct client's, once 3 s had passed. Nothing limits how long a driver keeps a view.

**Fix.** The member refuses such a read, which makes any driver choose again. Only a direct client comes back with it, and its connection is then answered
(`src/command/survivor.cc`). A retry carries
the cluster time that its refusal gave, which is a very old one that names the read. The refusal has the labels of overload, so that `runCommand` is sent again too.

Guesses that were dropped after reading the driver:
- Neither a handshake nor a request says whether the client is direct.
- A session that was refused is no proof. A read takes its session only once it has a connection, so one that was queued can take a session that another has just given up.
- Asking which clients were told "secondary" fails across a restart, and for two programs on one machine.

Two reads that are the same in every field, sent at once in one explicit session, look like a read and its retry, as in KB121. The driver's manual forbids that use.

**Test.** `test_a_survivor_answers_a_node_client_only_if_it_comes_back_with_a_refused_read`, and with the real driver
`test_a_follower_that_is_cut_off_answers_only_direct_node_clients`.

**Cost.** On a survivor, the first read on each direct connection of Node.js or mongosh takes up to two retries, after the driver's pauses of up to 0.6 s in all. See also [KB340](kb340-a-queued-read-passed-for-a-retry.md).
