# KB955: a member that stopped soon after a load kept too small a reserve

**Found by** `test_deletes_free_a_table_on_a_disk_that_another_program_has_filled`, which failed now and then on a busy machine.

**How it showed.** Another program filled the disk while the member was stopped. After the start, deletes never freed any space.

**Cause.** Only a timer sized the [reserve](../design/disk-ledger.md), five times a second. The flush at a stop made a table that the timer never saw. The test met this when the timer
had caught a load half applied, and the next run of the member ended before its first tick. In 149 squeezed repeats the reserve was 52 MiB as intended in 137, 24 to 32 in nine, and
20 in three. Those three failed: 12 MiB of the reserve are margins, and the compaction writes 9.6.

**Fix.** The store sizes the reserve after its last flush. The reserve also counts the memtables twice: once for their flush, and once to rewrite the table that they become.
Without that, a flush on a full disk left no room to free what it had written.

**What remains.** After a kill, the reserve can lack the room for the last 0.2 s of writes.
