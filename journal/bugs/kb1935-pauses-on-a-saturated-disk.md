# KB1935: p99 jumped now and then while a migration filled the disk

**How it showed.** With a million invoices, a stated cap of 10 MiB/s and 800 writes a second, read and write p99 were 0.1 to 0.3 s in 8 of 49 spans of 10 s. In the others they were under 40 ms.

**Cause.** Each thread's bytes, second by second, put nearly every such span at the start of a compaction. That reads 1 MiB of each of its 20 to 60 inputs. But it became a `Task` only once it had written
8 KiB, so those reads were not paced, and the scheduler took them for requests'.

**A wrong guess.** It first seemed that a compaction which only reads took all of its budget, and that 5% of the cap was too little for requests' chance bursts. [A margin for those](../patches/margin-for-bursts.patch)
left the jumps as they were, and compactions still read 7.3 MiB/s where they were allowed about 6.

**Fix.** A thread that compacts makes its long reads as upkeep, with or without a `Task`. In two runs no second then had a write p99 over 90 ms, where two runs before had 9 and 14 such seconds.

**Test.** `PacedFilesTest.ACompactionsReadsAreChargedBeforeItHasATask`.
