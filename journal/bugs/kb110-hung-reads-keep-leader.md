# KB110: a leader whose disk hung kept its place, if requests had to read before they wrote

**Found by** an independent, model-run check of the core.

**How it showed.** With the data out of memory and the leader's device stopped, no read or write was answered for as long as the hang
lasted. The leader called itself healthy.

**Cause.** Every test of being stuck needed an entry in the log. The requests hung in `preadv2` before they had made one.

**Fix.** `DiskWait` tells how long a request's oldest unfinished read has taken. After 2 s a leader hands over, with the usual back-off, and
the member lets others stand first. After 3 s a follower is unhealthy. That alone freed nobody who was already waiting, since drivers do not
leave a member that answers their monitor. So once another member leads, it also closes the connections whose requests wait.

**Test.** `tests/e2e/test_hung_reads.py`, `Health.ALeaderWhoseReadsHangYieldsThoughNothingIsUncommitted`, and the simulator's trial
`kReadsHang`.

**Cost.** Two atomic operations for each read of a table that may wait for the disk. If single reads take over 2 s on every member, the
lead moves, ever more slowly, and over 3 s followers are withdrawn while such a read lasts. A queue of reads, or a large one,
[no longer counts](kb21-a-flood-changes-the-leader.md).
