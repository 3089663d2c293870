# KB1640: release 0.6.0 took a restore from after the upgrade, and spoilt a `$merge` job

**Found by** a model-run tester of the operator's tools. The fix of KB1211 caused it, so no release has it.

**How it showed.** An archive's base was from before the upgrade. Release 0.6.0 restored a later time, or served what the new release had restored. The job then aborted with 21,847 of 30,000 totals merged.

**Cause.** The restored store was marked with the base's set version. And a merge's record had the version of an update's, so 0.6.0 read it and dropped what it did not know.

**Fix.** The store is marked with the version of the last configuration that was replayed. The record of an unfinished merge has version 2, which 0.6.0 refuses.

**Test.** `tests/e2e/upgrades/test_archive_across_upgrade.py`.
