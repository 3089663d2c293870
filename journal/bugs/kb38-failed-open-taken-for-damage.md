# KB38: a start that could not open or read a file threw the store away

**Found by** an independent, model-run check of storage.

**How it showed.** After one run as root, a start as the service's user set an intact store aside, and the next start reset the log. Reads of
the log that failed during one start likewise reset the log of a set of one.

**Cause.** RocksDB reports any failure to open `CURRENT` as it does a missing one. It also says "not found" of what it may not look at, and
"corruption" of a table that it cannot measure. The log took any failed read for damage.

**Fix.** A failed open is damage only if the directory can be listed, its files can be measured, and a file or family is really missing or
bad. A failed read of the log is damage only if it fails three times while another part of that file reads, as with a bad sector. Any other
failure exits with the directory unchanged.

**Tests.** `CheckTest.AFileThatCannotBeOpenedIsNotDamaged` and `test_a_start_that_cannot_read_the_log_changes_nothing`.

**Cost.** A member with a segment of which nothing reads, for good, exits at each start until an operator empties its directory.
