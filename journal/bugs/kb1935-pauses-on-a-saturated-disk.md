# KB1935: p99 jumps now and then while a migration fills the disk

**Open.** With a million invoices, a stated cap of 10 MiB/s and 800 writes a second, read and write p99 were 0.1 to 0.3 s in 8 of 49 spans of 10 s. In the others they were under 40 ms.

One such span began with a compaction, which reads 1 MiB of each input at once. The others were not traced. [The runs](../design/upkeep-beside-jobs.md#what-stands-in-the-way) have more. There is no test.
