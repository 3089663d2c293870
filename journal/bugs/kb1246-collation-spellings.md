# KB1246: each thread kept 64 collations of any size

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** After 240 finds with a `version` of 15 MB, an idle member held 3.6 GB.

**Cause.** The cache of spellings was limited only by count.

**Fix.** A spelling of over 1 KiB is not remembered.

**Test.** `Collator.KeepsNoLongSpelling`.
