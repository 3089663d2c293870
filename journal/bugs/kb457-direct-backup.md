# KB457: `backup` ignored `directConnection=true`

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With a direct connection to the leader, the command copied a follower. The manual says that only the named member is
asked.

**Cause.** It took its sources from the leader's status, and not from the client's topology.

**Fix.** Over a direct connection it copies that member.

**Test.** `test_a_backup_over_a_direct_connection_asks_no_other_member`.

**Cost.** Such a backup loads the leader.
