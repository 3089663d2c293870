# KB1308: a full log waited for a flush that waited for the log

**Found by** an independent, model-run check.

**How it showed.** A follower whose `log/` had its own disk stayed out of service, though a flush would have freed 64 MiB.

**Cause.** It had applied entries that the log could not write, and no flush may pass the log.

**Fix.** Such a disk has a reserve of 32 MiB for those entries. Without it, the member applies only what it has synced. The file has no name, so copies, repairs and
earlier releases never meet it.

**Test.** `test_a_log_whose_own_disk_fills_at_once_is_flushed_and_trimmed` in `tests/e2e/disks/test_reserve.py`.

**Cost.** Where a log's own file system lacks `O_TMPFILE` or preallocation, apply always waits for the log's sync.
