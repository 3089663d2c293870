# KB1462, rank 2, also in 0.6.0 (as KB1305, which is not closed): a waiting migration hides dead data from the new sweeper, so deletes free nothing for it

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

`waiting_migration_hides_deletes.py`. Promises DS9, and "Dead data" in docs/operations.md ("while a job waits for space, it allows a tenth and 16 MiB").

A begun migration of 250 MB of BSON to format 2 waits for space. All 150 MB of another collection, already in format 2, are deleted. After 60 s the tables still take
144 MiB and the job still waits ("it needs 1 MiB"), in two runs of two. If the deleted collection has format 1 (`--control`), or the migrating one is small (`--small`),
all is freed within 5 s and the job goes on. A paused migration kept 96 MiB of old versions on a tight disk too (one run). On a nearly full disk they were freed.

Cause: `Sweep::Describe` adds the whole `collection.bytes()` to the family of `layout.next`, however little has been copied. So as much dead data as is still to copy counts
as live, which is the usual state in the middle of `migrate --all`.

**KB1461, addition:** the four-client form failed in 3 runs of 3. In the last, reads still timed out and inserts were refused 75 s after the drop, which apply never reached. `--control` passes.
