# KB1470: a unique index took effect on the leader and a member that was aside

A model-run tester of the fixes for jobs found it. The fix of KB1314 caused it. After the leader's death, the late third member led, and took no inserts until its own build ended.

The member that is aside counted as a successor, but the lead goes to a whole member. It now counts like one of priority 0, so a third member that is building is awaited. `CoordinatorTest.AHolderThatIsAsideIsNoSuccessor` shows it.

A third member that is down is not awaited, or KB1314 would return. When it comes back, `Leader::JudgeIndexes` still counts the member that is aside, so the wait remains in that case.
