# KB1461: small inserts with large index entries overran every disk

A model-run tester of the fixes for disk space found it. Two hundred clients inserted documents of 11 KB with 2 MB of entries each, on disks of 300 MiB. Every member exited, and again at each start. Release 0.6.0 does the same.

The leader neither checked nor counted writes of up to 4 MiB, and the members' margin for those goes by the size of the log. Writes with over 64 KiB of entries are now counted. Counting them for the usual second was not enough: 168 passed, and the members
still exited, since a report shows entries only once they are applied. With 8 s, 125 passed, the rest got error 14031, and a drop worked. `DiskRoomTest.SmallWritesWithLargeIndexEntriesAddUp` shows the counting.

This only narrows the bug. The disks still filled completely, and apply can lag for longer. A write should count until a majority have applied it, and apply should ask for the bytes of its next step.
