# KB1401: a member without a vote lost a replaced index too early

**Found by** a model-run tester of release 0.6.0.

**How it showed.** At 62% of its own build it examined 20,000 documents for a query that had examined 10.

**Cause.** The leader forgot the old index once the voters had the new one.

**Fix.** It waits for every member. The build itself still ends without them.

**Tests.** `AReplacedIndexStaysUntilMembersWithoutAVoteHaveItsSuccessor`.
