# KB582: small open transactions held far more than their limit

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** 8,000 open transactions, each with one small `$inc`, took a leader from 53 to 720 MiB. Their limit is 256 MiB.

**Cause.** A transaction is charged for what it has written, but its layer began with a block of 64 KiB.

**Fix.** Blocks begin at 1 KiB and grow with the layer. The finder's script now reaches 173 MiB, in one run. Its control, which commits at once, had reached 120.

**Test.** `LayerTest.ItsMemoryGrowsWithItsItems`.

**Cost.** A few more allocations for a transaction's first 64 KiB.
