# KB181: after error 14031, deleting large documents freed nothing

**Found by** an independent, model-run check of the latest fixes.

**How it showed.** On three full disks, `deleteMany({})` of 10 KB documents left no document, and inserts were still refused 130 s later. A
`drop` freed the space in a second.

**Cause.** The deletes filled no memtable, and with other writes refused nothing brought on a flush or a compaction. It came with
the fix of KB13, before which the members exited at every start.

**Fix.** A member that is short of space flushes its deletes, and compacts the tables that hold tombstones, the densest first, until it has
256 MiB to spare. It keeps no list of what was deleted, so it also works after a restart. What an open cursor still sees waits for it.

A compaction's output may not fit, and only running it tells. So it is given up when little room is left, and tried again later. RocksDB
7.8 can cancel only `CompactRange`, which would flush in the middle of a step. So the compaction is `CompactFiles`, and giving up is a
refused write to its table, whose error the store then ignores.

**Tests.** `test_deleting_documents_frees_a_full_disk` and the two `FreeDeletedTest`s.

**Cost.** While its disk is nearly full, a member may flush and compact once a second, as upkeep. Nothing otherwise.

## A compaction that did not fit stopped the member

**Found by** a run of this fix on three real small disks. The smallest, a minority whose writes nobody refuses, ended with no space in a table.

**Fix.** Every compaction is now given up in that way, once the disk has less room than the next flush and 8 MiB. RocksDB tries it again each
second. The same run then ended with all three members up.

**Test.** `NoRoomTest.ACompactionIsOnlyDelayed`.

**Cost.** A compaction asks for the free space at each write of 256 KiB. One that cannot fit repeats its work until there is room.
