# KB1688: orders differed after a migration from format 2 was taken back

**Found by** a model-run tester of the fix of [KB723](kb723-pages-lost-rows.md).

**How it showed.** A document once had an array in the cluster field. A migration was aborted after one member had switched, or was reversed while one was down. A sort by that field then gave its ties in
opposite orders on different members, for good, and pages lost rows.

**Cause.** The member that never left the format kept the mark of the array. One that left and came back had scanned only the documents that were there.

**The fix of 0.6.1.** When the live format is wanted again, the same step removes the mark unless a document with such an array is still stored. Those lie together under one key, so one seek tells. Keeping marks
for each former format was considered first, but every later write would have had to feed them.

**Test.** `test_a_member_that_misses_a_migration_and_its_reversal` in `test_pages_after_jobs.py`.

**Limits, by reading.** The mark stays if the member defers writes or holds pieces of a large change at that step, since those documents would not mark the copy again, and a missing mark would lose rows.
A member of 0.6.0 never removes it, so such an abort beside one leaves marks that differ, as in [KB1690](kb1690-marks-that-differed-under-0-6-0.md).

**The fix of 0.7.0.** The mark is no longer removed. [The leader logs it](../design/shared-marks.md) by its path, so a member that left the format and came back has it too.
`test_shared_marks.py` tests an abort beside a member of 0.6.1, which does remove it.
