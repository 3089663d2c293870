# KB411: the set still refused inserts for a copy after space had been added

**Found by** an independent, model-run check of the fix for KB309.

**How it showed.** A donor had given a copy up twice. With 100 GB free, inserts still failed with error 14031.

**Cause.** The rule counted the copies that were given up, and did not look at the disk.

**Fix.** It holds only while the donor lacks room for the files that the copy has yet to fetch.

**Test.** `Replica.TheSetStopsGrowingForACopyThatItsDonorHasGivenUpTwice`.

**Cost.** None.
