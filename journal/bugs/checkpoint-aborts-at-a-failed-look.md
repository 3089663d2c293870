# A failed look for a folder aborted a member that was taking a checkpoint

**Found by** `tests/e2e/disks/test_each_call_fails.py`, in its first whole run. That test fails each kind of I/O call of a real member once: each
function, on each kind of file, from each kind of thread. A failed sync also loses bytes. One run failed over 400 such calls.

**How it showed.** `access` gave EIO during a backup, and the member died of an assertion in RocksDB.

**Cause.** A checkpoint looks for RocksDB's folder of old write-ahead logs. If that gives any error but "not found", 7.8.3 asserts on the wrong status.

**Fix.** The store has no write-ahead log, so that look says "not found" after any error.

**Test.** `test_the_only_member_loses_nothing[EIO]`. It uses a set of one, since in a larger set a repair would hide a loss.
