# KB1461: small inserts with large index entries overran every disk

A model-run tester of the fixes for disk space found it. Two hundred clients inserted documents of 11 KB with 2 MB of entries each, on disks of 300 MiB. Every member exited, and again at each start. Release 0.6.0 does the same.

The leader neither checked nor counted writes of up to 4 MiB, and the members' margin for those goes by the size of the log. Writes with over 64 KiB of entries are now counted. Counting them for the usual second was not enough: 168 passed, and the members
still exited, since a report shows entries only once they are applied. With 8 s, 125 passed, the rest got error 14031, and a drop worked. `DiskRoomTest.SmallWritesWithLargeIndexEntriesAddUp` shows the counting.

That only narrowed the bug, since apply can lag for longer than any window.

**Fix.** The leader counts every write until the reports of a majority show it, and apply asks for the real bytes of its next step, and waits without them. See
[room by bytes](../design/room-by-bytes.md) and [measured steps](../design/measured-steps.md). The tester's three loads then ended in error 14031 with about 30 MiB
free beside the reserve, and the drop worked.

**Test.** `AdmissionTest`, which replaces the test above, `StepLimitsTest.AStepAsksForItsBytesAndWaitsWithoutThem`,
`test_a_member_that_is_behind_waits_for_the_room_of_large_index_entries`, and the set of three in `tests/faults/test_small_disks.py`.

**Cost.** Each write adds to one shared counter. On a small disk, writes wait for the next reports.

**Left.** A member whose log already holds more than its disk can take waits until space is added, since a drop lies behind those entries.
