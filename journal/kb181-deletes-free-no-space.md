# KB181: after error 14031, deleting large documents frees nothing

**Found by** an independent, model-run check of the latest fixes.

**How it showed.** On three full disks, `deleteMany({})` of 10 KB documents left no document, and inserts were still refused 130 s later. A
`drop` freed the space in a second.

**Cause.** By reading: the deletes fill no memtable, and with other writes refused nothing brings on a flush or a compaction. It came with
the fix of KB13, before which the members exited at every start.

**Fix.** Not tried. A member that is short of space should flush, and compact the ranges that were deleted.

**Test.** `test_deleting_documents_frees_a_full_disk` is expected to fail.

**Cost.** None.
