# KB1245: an imported record with no result spun a network thread

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** The write that the record named never ended, on each leader in turn.

**Cause.** Taking no result from the record counted as progress.

**Fix.** `importWriteResults` refuses such a record, and a write takes a stored one for absent.

**Test.** The test of imported results in `test_write_blocks.py` covers the refusal.
