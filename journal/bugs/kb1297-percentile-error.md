# KB1297: a group's percentile was off by more than the stated 0.1%

**Found by** an independent, model-run check of 0.6.0, which saw 0.148%.

**Cause.** Six powers of ten are 20 powers of two. With 16,384 buckets each kept 9 bits, which is 0.195%.

**Fix.** There are 32,768 buckets, so each keeps 10 bits.

**Test.** `test_a_percentile_keeps_to_its_stated_error`.

**Cost.** A group with very many different values takes up to 1 MiB for a percentile, twice as much as before.
