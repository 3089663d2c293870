# KB1238: `db.currentOp()` hung behind long reads

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** With over 100 operations to list, it had no answer in 40 s.

**Cause.** Its second batch was a `getMore`.

**Fix.** That of [KB1232](kb1232-short-getmore.md).

**Test.** `test_cheap_batches_and_listings_pass_long_reads`.
