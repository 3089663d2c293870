# KB220: a job with the room that the manual asked for made the set refuse writes

**Found by** an independent, model-run check of the core.

**How it showed.** A migration of 405 MiB on disks with 1,100 MiB free made 336 of 628 small inserts fail with error 14031. A build whose
estimate was low paused at 256 MiB free on every member, and writes were then refused with no end.

**Cause.** Two limits did not know of each other. Jobs kept 256 MiB free, and writes stop below the store's reserve for compactions, which is
often more. That reserve also summed all families, so a migration's new copy doubled it. It came with the fix of KB13.

**Fix.** Jobs begin, pause and discard their copy by limits that lie above the store's reserve. A round writes half of what is left, since its
tables may raise the reserve as much. The reserve counts only the largest family, now that a compaction which does not fit is given up (KB181).

With 2.7 times the collection free, the migration now waits and says why. With 3.5 times it runs. No insert was refused in either.

**Test.** `RunnerTest.AJobLeavesTheRoomWithoutWhichWritesAreRefused`.

**Cost.** A job needs more free space before it begins: about the size of a small store, and 2 to 6 GiB for a large one.
