# KB1745: a migration began beside the old copy, though the new one could not fit

**Found by** a model-run tester, with no fault.

**How it showed.** With the data of [KB1744](kb1744-a-turn-ended-all-inserts.md) and 1,018 MiB free, two members stopped in `merge` for good, and asked for 25 or 100 MiB more.

**Cause.** The plan allowed for the compactions of a copy of the old size, but the line for jobs rises with the new size.

**Fix.** It allows for those of the grown copy.

**Test.** `InPlaceTest.NoWayTakesTheRoomThatInsertsNeedInTheGrownStore`. On the tester's disks the migration still waits, so the script still reports it. But it now waits before it begins, and asks for about 210 MiB more,
since a turn there would end below the line for inserts. With 250 MiB more, all three members migrated.

**What remains.** If a copy that has begun runs out of room all the same, its own tables count against a turn, and the figure in its note can be too low ([KB1740](kb1740-a-turn-could-not-drain-nothing.md) has a run).
To leave those tables out would loosen a check before the old copy is freed, and there was no time to test that.

**Expected failure.** `test_a_migration_ends_with_the_room_that_its_note_asks_for` in `tests/known/test_room_that_a_note_asks.py`. The member is given the 900 to 980 MiB that it asks for, and then asks for 18 to 66 more (8 of 8 runs).
With a quarter less data the first figure was enough in 1 of 15 attempts, so the test makes up to 20.
