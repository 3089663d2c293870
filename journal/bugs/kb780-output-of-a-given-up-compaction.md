# KB780: a compaction that was given up kept its output on a nearly full disk

**Found by** `FreeDeletedTest.ACompactionThatRunsOutOfRoomIsGivenUpAndTriedAgain`, which never ended in one run on a busy machine. The half-written table was still there after eight minutes.

**Cause.** After a failed compaction, RocksDB scans for obsolete files once. It spares every file that is newer than the start of a job that still runs, and the flush
just before a sweep may still be ending. The next scan comes after six hours or another failure. This is from reading: 240 more runs did not repeat it, and no test forces that order.

**Fix.** A sweep that is given up deletes its own tables.

**What remains.** RocksDB's own compactions still rely on its scan. They are tried again each second, and each failure scans again, so only the last one's output can stay.
