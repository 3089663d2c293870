# KB1614: the runs of a migration in place were never measured

**Found by** a model-run test of this release's fixes.

**How it showed.** 400,000 documents had a link of 300 bytes, each shared by 20 scattered documents, under five indexes. They took 194 MiB before and 224 MiB after. A member with 300 MiB free gave up its old
copy, wrote over 600 MiB of runs, and then waited for space for good.

**Cause.** The measure sized only the finished copy. An index holds a repeated key about once, but each run holds it anew, and all runs exist when the scan ends.

**Fix.** The pass before the release now sizes every entry as a small run would hold it. It sorts the keys of each 256 KiB that it reads, and counts what neighbours do not share at their start, with the
whole document key and the value. A larger run shares at least as much, and so does the finished index. The growth is that sum, less the old indexes. It covers a migration to format 1 too.

**Rejected.** Counting whole keys would ask several times the room for ordinary indexes of few values. Compressing the small runs would not give a bound, since a larger run puts alike values further apart.

**Test.** `InPlaceTest.TheMeasureCoversRunsThatRepeatKeysWhichAnIndexHoldsOnce`.

**Cost.** That pass sorts all index keys once more. A member steps aside for the measure before it learns that such a turn does not fit.

**Later.** Long keys now count as compressed: see [KB1706](kb1706-keys-measured-uncompressed.md).
