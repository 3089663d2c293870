# KB410: a member that had only rebooted was sent for a copy of a whole store

**Found by** an independent, model-run check of the fix for KB171.

**How it showed.** One member was late with a unique index. A holder rebooted, and the leader restarted meanwhile. The holder then copied a store, and one crash stopped the set.

**Cause.** The leader took its own position at its start for the position of the index.

**Fix.** An index that came with the store, at a start or in a copy, has no known position, and nobody is sent to copy it.
Storing the position in the catalog would be exact. That changes a stored format, and was not tried.

**Test.** `test_a_holder_of_a_unique_index_copies_nothing_after_a_reboot`.

**Cost.** KB171 remained under such a leader, until members asked for themselves (KB171, "Any old disk").
