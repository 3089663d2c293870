# KB260, KB261: a trickle of deletes on a nearly full disk ended the member, or filled level 0

**Found by** an independent, model-run check of the fix of KB181, which caused both.

**How it showed.** With 300 MB of documents and 100 MiB free, 20 deletes a second made the free space swing to nothing each second. As root,
a flush then found no room, and the member exited and could not start. As another user, level 0 kept growing.

**Cause.** Each second's deletes were flushed, which brought on a compaction that could not fit. The check that gives one up asked RocksDB
for the free space, which for root includes blocks of ext4 that nobody may use.

**Fix.** The store counts only the blocks that any user may take, as the rest of the member does. Once a family has 20 tables in level 0,
deletes are flushed only when they add half to those that were flushed since.

**Test.** `NoRoomTest.ATrickleOfDeletesDoesNotFillLevel0`. None covers the reserved blocks, which take root and a real ext4 to show.

**Cost.** On such a disk, up to a third of the deletes can wait in memory for more. The compaction is still tried each second.
