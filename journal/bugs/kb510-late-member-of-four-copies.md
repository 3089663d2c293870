# KB510: a late member of four was sent for a copy after a clean restart

**Found by** an independent, model-run check of the last fix for KB171, which caused it.

**How it showed.** Two of five members were late with a unique index, and a dead holder was removed. A late member then restarted, and copied a whole
store. One crash stopped all writes.

**Cause.** The leader wanted the holders to be a majority. Two of four are none, though every majority has one of them.

**Fix.** It orders a copy only if a majority lacks the index. And the copy yields to a crash (KB511).

**Test.** `StaleDisk.AUniqueIndexThatEveryMajorityCanReachIsNotCopied` failed without the fix.

**Cost.** None.
