# KB1830: a migration that had begun beside the old copy went on in place, and left the set refusing inserts and updates

**Found by** a model-run tester who aimed at the fix of [KB1744](kb1744-a-turn-ended-all-inserts.md).

**How it showed.** Late in the scan, another file took 700 MiB of each member's disk. Writes were still taken. Two members went on in place, and from then on every write got error 14031.

**Cause.** The check for a turn took the sorted runs off the growth, both for the disk and for the need of compactions. But runs need no room for compactions until the merge has turned them into tables.

**Fix.** It takes only the new copy's tables off the growth, and counts the runs as room that comes back.

**Test.** `InPlaceTest.TheRunsOfACopyThatHasBegunWillNeedRoomForCompactions`. In the tester's script all three members now serve in the old format, take writes and ask for about 325 MiB more.
When they were given that once, all three migrated. That is one run each.

**Cost.** Such a member waits for room, and keeps its runs meanwhile.
