# KB1832: a member's wait for snapshot sessions began anew when another collection ended its migration

**Found by** a model-run tester. It came with the fix of KB903, and was never released.

**How it showed.** A small collection ended its migration 90 s into the wait for a large one. The turn came after 401 s, though the manual promises 310 s.

**Cause.** The member took the end of any migration for the end of its turn, after which the next collection has a wait of its own.

**Fix.** A migration that ends during the wait does not end the wait, if the member still wants a turn for another.

**Test.** `test_the_end_of_another_migration_does_not_prolong_the_wait`.

**Limits, by reading.** If another migration ends after the wait, but before the turn has begun, the member waits once more. That takes a long cursor, or too few serving members, to hold the turn up.
If the migration that wanted the turn is aborted during the wait, the next turn may come with no wait of its own, as long as another migration of that time still runs.
