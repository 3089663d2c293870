# KB1000: Merges of small tables kept the compactor out of level 0

**Found by** a model-run trial that listed the levels of a running member every five seconds.

**How it showed.** One member of 2 cores held 20 GB in 294 tables, and took writes flat out. Level 0 was due at 12 tables, but it grew to 28 in the next 40 s, and no
compaction of it began. With 2 GB and flushes of 8 MiB it reached 65 and 68 tables in 20 s, which is past the 40 that slow writes. No release had this.

**Cause.** The compactor takes all of level 0 or none of it. When upkeep is short of cores, the merges of small tables fall behind, and each begins as the last one
ends. So one of them always held a table. It needs a family of under 500 tables that is about 200 times its flushes, as after a bulk load.

**Fix.** The compactor notes that such a merge has held it up, and no further one begins until it has had its turn.

**Test.** `SmallTablesTest.LetsACompactorThatItHasHeldUpGoFirst`. In the small trial, the first compaction of level 0 ended after 7 and 9 s, where none had in 20.
That member is overloaded either way: its level 0 still reached 52 and 74 tables, and it took 11,900 writes a second against 12,300.

**Cost.** None beyond the compaction that was due.
