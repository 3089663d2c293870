# KB127, KB128: `member add` was refused in two ordinary replacements

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** After one replacement, the leader died, and adding its successor was refused because of the dead member's `--members`, although
it had been restarted with the right list (KB127). In a set of seven, the documented order of add and then remove was refused (KB128).

**Cause.** A member's `--members` reached the configuration only with the next change, so a new leader judged a dead member by an old list. And a set
could not have eight voters even for a moment.

**Fix.** From set version 6 on, the leader logs a configuration when a member reports another list, without changing its version, and a running set may have
eight voters. Eight tolerate no more stale disks than seven, so the rules for those are unchanged. Founding and forcing still take at most seven.

**Tests.** `test_a_dead_leader_is_replaced_after_an_earlier_replacement` and `test_a_member_of_seven_is_replaced_by_an_add_and_a_remove` failed without
the fix. The simulator's sets now reach eight voters.

**Cost.** One log entry for each changed `--members`. Both refusals stay until every member runs 0.5.
