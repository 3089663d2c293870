# KB1228: inserts of 2.4 KB ran every member out of memory

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Under an index of 31 overlapping paths, each insert had 5 MB of entries, and a member that was behind put hundreds in one step.

**Cause.** Apply bounded entries by the square of a document's size. That holds only while a key has each byte of its document at most once.

**Fix.** Under a dotted, collated or text index, a step of several entries makes all its changes before it writes any. Past 32 MiB it gives up, and
each entry takes a step of its own. Logging each entry's cost was rejected: it needs a new set version, and would not help a log of 0.6.0.

**Test.** `ApplierTest.SmallDocumentsThatProveToHaveHugeIndexEntriesDoNotShareAStep`.

**Cost.** Under such indexes a large step wakes its helpers twice, and one that gives up wastes its work. Neither was measured.
