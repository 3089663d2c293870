# KB154: planning a long `$in` over many indexes passed 3.5 GiB

**Found by** an independent, model-run check of the fixes to transactions, writes and memory.

**How it showed.** One `$in` of 1.2 million values, with 30 indexes that it could use.

**Cause.** Each candidate keeps its own intervals, which nothing charged.

**Fix.** In part. A candidate's bounds are charged. Once memory is short, a list of over 10,000 intervals becomes one range. Planning such a list
counts as work toward the time limit.

**Test.** `MemoryTest.EachIndexsBoundsAreChargedAndALongListBecomesARange`.

**Cost.** Such a query reads more keys while memory is short.

**What remains.** The case that was reported still passes 3.5 GiB. Its list is past 250,000 intervals, so `BoundsOf` already makes one range of it.
A guess, not tested: that range is assigned over the long list, which keeps its capacity, and the charge counts only its size.
