# KB80: idle cursors kept every index write in memory

**Found by** an independent, model-run check of users, limits and overload.

**How it showed.** 128 idle cursors of `find({status: {$in: [0, 1]}}).sort({due: 1})` took a member past 3 GiB.

**Cause.** Scans that are merged for a sort stayed open while their cursor waited, and an open iterator pins the memtables and tables of its
moment.

**Fix.** Each scan keeps a copy of its key and is parked. It seeks back to that entry when it is next the least.

**Test.** `PlanTest.ParkedScansThatAreMergedPinNoWrites`. A first version wrote twelve small keys, and would have passed with the bug: only
the memtable that is active at the parking stays pinned.

**Cost.** One seek for each merged scan that a later batch reads.
