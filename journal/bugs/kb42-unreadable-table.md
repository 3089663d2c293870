# KB42: an unreadable sector or a missing table failed queries for good

**Found by** an independent, model-run check of storage.

**How it showed.** One sector under a leader's table gave EIO, or the table was deleted. Each query that reached it failed, and the member stayed healthy.

**Cause.** Only a bad checksum counted as damage, and a scan took a missing table for one that a compaction had replaced, though it had pinned it.

**Fix.** A read that fails three times is damage if an end of the file still reads from the device. In an outage nothing reads, and nothing
is set aside. A pinned table that is missing is damage. This waited for the rule that only a minority repair at once (KB37).

**Tests.** `test_a_leader_that_cannot_read_a_table_is_repaired`, `CheckTest.AScanTakesAMissingTableForDamage` and `test_an_outage_of_a_disk_is_not_damage`.

**Cost.** A failed read drops that table from the kernel's cache.
