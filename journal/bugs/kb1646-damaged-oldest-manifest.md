# KB1646: the archiver pruned the oldest base as soon as its manifest was damaged

**Found by** a model-run tester of the operator's tools.

**How it showed.** One flipped bit cost up to a day within `--keep-hours`, and `verify` then found nothing wrong.

**Cause.** The next base passed for the oldest, and everything from before the limit was removed by its name.

**Fix.** While a manifest is damaged, nothing is pruned until a sound base reaches back to the limit.

**Test.** `test_an_oldest_base_whose_manifest_is_damaged_stays_until_its_time`.
