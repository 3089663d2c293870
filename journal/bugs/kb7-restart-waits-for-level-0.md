# KB7: a member that was killed with 80 tables in level 0 served nothing for minutes

**Found by** the project's own runs, and reproduced by an independent, model-run check of the known issues.

**How it showed.** A member of two cores was killed when a bulk load had stopped its writes. Its next insert took 49 and 134 s.

**Cause.** The kill threw away the running compaction. RocksDB then opened with its writes stopped, so replay waited for one thread to
compact all of level 0.

**Fix.** A family that opens with 20 or more tables in level 0 counts only further tables towards slowing and stopping writes, until it is
below 20 again. Upkeep is hurried meanwhile. In the same case, with 82 tables, the next insert took 0.3 s (one run).

**Test.** `StoppedWritesTest.AfterARestartTheyDoNotWaitForTheCompaction`.

**Cost.** After such a start, level 0 can grow by 80 more tables, so reads are slower until the compaction ends.
