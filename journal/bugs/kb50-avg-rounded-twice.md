# KB50: `$avg` was rounded twice

**Found by** an independent, model-run check of the answers of reads.

**How it showed.** The average of three times 0.1 was 0.10000000000000002, and that of two times 1e308 was infinite.

**Cause.** It divided the rounded total.

**Fix.** The exact total is divided, with a sticky remainder, and rounded once, for subnormal results too.

**Test.** `Sum.AnAverageIsRoundedOnce`.

**Cost.** A long division for each result. The last digit can differ from MongoDB's.
