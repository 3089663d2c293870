# KB1470: a unique index took effect on the leader and a member that was aside

A model-run tester of the fixes for jobs found it. The fix of KB1314 caused it. After the leader's death, the late third member led, and took no inserts until its own build ended.

The member that is aside counted as a holder, but the lead goes to a whole member. A first fix awaited a third member that was building. It could not await one that was down, or KB1314 would have returned.

Now the leader [borrows the index](../design/borrowed-indexes.md) from the member that is aside, which keeps its other collections up to date. `test_inserts_go_on_if_only_the_member_that_is_aside_has_the_index` shows it.
