# KB247: a restored member joined a set that was founded without it, and dropped its data

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Three empty members had founded a set. One was stopped, emptied, restored and started. It copied the empty store over
the backup, and `underway status` passed.

**Cause.** To the leader it was a member whose log had diverged, and it obeyed the order to copy.

**Fix.** A restored member takes no such order until it holds an entry. A set that was founded on the same backup sends it entries and no
order. It never becomes verified in the other set, `underway status` fails, and its note gives both ways out. A restored member is the
only one whose store has data while its empty log knows of no commit (KB264), so this lasts through restarts.

A first version also ignored the terms of a forced set. KB301 showed that empty members pass those on, and its fix made that needless.

**Test.** `test_a_restored_member_keeps_its_data_from_a_set_that_was_founded_without_it`.

**Cost.** A member that was restored from its own set's backup stayed out too, until KB306. If members are restored from different
backups, the one with the highest position founds the set, and the others wait to be emptied. A member that is restored beside a set that
was founded on a backup of the same position still joins it, as an old disk would.
