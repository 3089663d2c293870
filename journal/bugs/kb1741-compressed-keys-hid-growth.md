# KB1741: keys that compress only among neighbours hid a turn's growth

**Found by** a model-run tester of the fix of [KB1706](kb1706-keys-measured-uncompressed.md), which caused it. It was never released.

**How it showed.** Indexed links ended with a token that 300 neighbouring invoices shared. The growth was measured as about 250 MiB, and was 452. The member freed its only copy, and could not finish.

**Cause.** The measure counted such keys as they compress among neighbours, and then took off the old index's real size. The difference hid the growth of all other entries.

**Fix.** The measure keeps each index's long keys both plain and compressed. It counts them as no smaller than the old index, and no larger than plain. No checkpoint keeps those sums, so what was measured before a restart counts as plain.
To compare each piece with its share of the old index was weighed, but that errs wherever an index covers only some of the documents.

**Test.** `InPlaceTest.KeysThatCompressOnlyAmongNeighboursHideNoGrowth`. In the tester's script the member now serves again and asks for about 290 MiB more. With those it migrated in place.

**Cost.** For an index of long keys, the measure can be too high by the ids that the old index holds.
