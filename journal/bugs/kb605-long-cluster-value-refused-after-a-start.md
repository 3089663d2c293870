# KB605: a long cluster value was refused for a moment after any member started

**Found by** the test suite: `test_a_long_cluster_value_is_not_copied_into_every_index_entry` failed once, on a set that had just formed.

**How it showed.** A legal insert got the error for a document whose index entries pass 64 MiB.

**Cause.** Members tell each other whether they keep a copy with no limit on cluster keys (KB14). A member first looked 200 ms after its start. Until then it said that it might,
so the leader counted the value in full.

**Fix.** A member looks before it first speaks.

**Test.** `test_a_long_cluster_value_is_taken_while_a_follower_restarts`. The test that failed also took for granted that the leader had heard from every member, which the manual
names as a condition. It now waits for that first, and its assertions are the same.

**Cost.** None.
