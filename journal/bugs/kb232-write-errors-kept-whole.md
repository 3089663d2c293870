# KB232: a small batch kept gigabytes of write errors

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** An unordered update of 100,000 statements, 5 MB in all, each met a duplicate key, and the leader passed 3 GiB.

**Cause.** Every error was kept with its message and key pattern, and logged if the write was retryable. Only the reply was cut short.

**Fix.** Past 1 MiB, errors keep only their codes from the start. The `_id`s that upserts generate grew the same way, so a batch stops,
with a write error, once they would fill a reply. The first attempt assigned an empty error, which kept the old one's buffer: the script
still failed, and the test, which then looked only at the log, passed.

**Test.** `tests/e2e/test_write_memory.py`.

**Cost.** None.
