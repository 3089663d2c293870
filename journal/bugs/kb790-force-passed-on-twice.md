# KB790: a force timed out if a survivor without a log passed it on

**Found by** the simulator, in 3 of the first 5,000 seeds that forced a set.

**How it showed.** An empty member was asked for the force. A survivor with only a store took it over, and then one with a log. The second refused the third its vote for good.

**Cause.** A candidate named the member that was asked only from set version 6, and a fresh log has no set version. So the third took the second for the one that was
asked, and the second concluded that its operator no longer waited.

**Fix.** A candidate always names it. Every peer from 0.5.2 on reads the field.

**Test.** The simulator requires that an accepted force elects a leader.
