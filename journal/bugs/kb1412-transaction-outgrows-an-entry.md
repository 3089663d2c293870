# KB1412: a transaction within the limits could not commit

**Found by** a model-run tester of this release's fixes.

**How it showed.** After 76,000 updates (15.7 MiB) by turns in two indexed collections with images and names of 250 bytes, the commit failed with error 10334.

**Cause.** Each write logged its collection's name, its document, its image and its old indexed fields. No limit bounded that sum to the 64 MiB of an entry.

**Fix.** An entry that is too large leaves out the old fields, which only save apply a read. Names, documents and images take about 57 MiB at most.

**Test.** `LargeTransactionTest.OneThatWritesByTurnsWithinTheLimitsFitsAnEntry`.
