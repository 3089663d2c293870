# KB230: with Node.js, a read on a follower that was just cut off missed the client's own write

**Found by** an independent, model-run check of the stock clients.

**How it showed.** 300 tasks each wrote and then read with `secondaryPreferred`, while one follower was cut off from the other members. In
three runs, 76 to 200 reads returned the old value.

**Cause.** KB45's fix let a member that is no longer advertised answer from what it has, on the guess that only direct clients still ask it.
But that driver chooses a member before it waits for a connection, so its queued reads kept arriving.

**Fix.** For 3 s after it stops being advertised, the member refuses every such read. It also refuses the first one on each older connection.
A refusal makes the driver choose again, and a direct client's retry is answered. A handshake does not say whether a client is direct, so
a client that itself stalls for over 3 s between choosing the member and opening a new connection was still taken for one, until KB270.

**Test.** `test_a_node_read_that_was_sent_to_a_follower_just_cut_off_is_not_answered_from_old_data`.

**Cost.** A survivor answers direct reads from Node.js and mongosh 3 s later.
