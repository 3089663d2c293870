# KB848: a Node.js follower read missed the client's own write

**Found by** an independent, model-run check, before any release.

**Cause.** To spare a trip between zones, a follower did not ask the leader if the read had an `afterClusterTime`, which was taken for the mark of an explicit session. But the driver
writes that time into a read concern that later reads share, so reads without a session carried an old one.

**Fix.** The follower always asks, unless the read concern is `available`. No request shows whether its time is the session's own.

**Test.** `test_an_old_time_in_a_node_read_does_not_hide_a_later_write`.
