# KB1536: a `$out` onto the target's own collection got error 371

A model-run check of the later fixes for 0.6.1 found it. It failed during a mirror, and for good after a way back.

**Cause.** The block left out the destination, but not the collection that gathers the result.

**Fix.** In that case the gathering collection's name ends with a checksum of the destination, and every scope treats the two alike. Exempting all such collections was rejected, since a `$out`
would then go on writing in a source's pause.

**Test.** `test_a_report_may_replace_the_targets_own_collection` in `tests/e2e/mirrors/test_others_data.py`.
