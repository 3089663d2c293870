# KB1687: a turn in place began without waiting for open cursors

**Found by** a model-run tester of the fix of KB903, which caused it.

**How it showed.** A member that had just migrated one collection in place began the next at once, under open cursors, in 6 of about 45 tries. The answers stayed right, but the cursors kept the old tables.

**Cause.** During a turn, the member's standing said that there was nothing to wait for. If the plan saw the turn's end before the standing did, it used that for the next collection.

**Fix.** Once a turn has released its copy or replays, the standing says to wait, so the next collection needs a check of its own readers.

**Test.** `InPlaceTest.ATurnsStandingLetsNoOtherCollectionBegin`.
