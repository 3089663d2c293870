# KB87: sixty plain cursors killed the next ones

**Found by** an independent, model-run check of the answers of reads.

**How it showed.** Each cursor past the sixtieth was lost at its fourth batch, with error 146 and no labels.

**Cause.** A filtered scan read 24 MiB ahead whatever other cursors held, and kept that while it waited.

**Fix.** What is read ahead is charged to the request's account, and a scan reads nothing ahead while half of the member's budget is drawn.
A cursor that outgrows the cursors' limit ends as an overload.

**Test.** `MemoryTest.AScanReadsNothingAheadWhenMemoryIsShort`.

**Cost.** Such scans use one thread while memory is short.
