# KB1762 and KB1763: logs on a read-only mount could not be read

**Found by** a model-run tester of the operator's tools.

**How it showed.** `backup --salvage` left out every log on a read-only mount, and advised `--accept-data-loss`. With that flag it lacked 500 acknowledged writes, though all three logs were whole (KB1762).
A backup that holds the end of a log could not be restored from such a mount (KB1763).

**Cause.** The log's files were always opened for writing too.

**Fix.** A salvage and a restore read them through `Disk::ReadOnly`.

**Tests.** Both of `test_read_only_mounts.py`, which failed before.
