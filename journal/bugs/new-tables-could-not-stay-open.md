# With a small cache, every lookup came to open a file (KB1958)

A run of 50 million invoices on five machines, each with 4.2 GiB and the default cache, held its rate for three minutes. Then members fell up to 11 s behind and did not
recover. Their pools ran for 2 to 3 cores, and their network threads read nothing from the disk.

**Cause.** The parts of tables' indexes and filters stay in memory as they are first read, up to a share of the cache. An open table was charged to the same share. Once parts had
filled it, the next flush's table could not stay open. Nearly every lookup passes the newest table, and a network thread may not open a file. So each request moved to a pool,
which opened the table and parsed its end again. Blocks of 4 KB double the indexes, and so brought this sooner.

**Fix.** Opening a table may exceed the share by a quarter, and parts may not. The pool that waits for single blocks is also apart from that of whole requests now, so a long
queue of those cannot hold up the cheap path.

**Test.** `TableMemory.PartsLeaveRoomToOpenTables`.
