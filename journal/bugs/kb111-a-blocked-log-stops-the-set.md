# KB111: a leader whose standard error blocked answered nobody

**Found by** an independent, model-run check of the core.

**How it showed.** Standard error was a pipe whose reader stalled. After 450 lines about slow requests the leader answered nothing, while
its heartbeats kept it the leader.

**Cause.** Each thread wrote its own line, under one lock, and network threads log.

**Fix.** One thread writes. A caller waits for its line, so that an exit loses none, but only until the oldest unwritten line is 250 ms old.
Past 4 MiB lines are dropped and counted. Polling before each write was rejected, since a file on a hung disk always polls ready.

**Test.** `test_a_member_serves_while_nobody_reads_its_log`.

**Cost.** One more thread, and two switches of thread for each line. A member that exits while its log is stalled loses its last lines.
