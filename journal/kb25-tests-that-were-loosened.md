# KB25: tests that had become less strict

**Found by** a model-run reading of the project's history.

**How it showed.** Seven tests had been made less strict, most after they had failed. One suppression also hides every race in code that
RocksDB calls.

**Cause.** Each was changed in place of the system, or to save time.

**Fix.** In part. Drops of another collection run again during a build and a migration. The column tests have their 60 seeds and rounds
back, with the bound of 50 times the ids and the exact count of column files; under sanitizers they stay shorter. Not yet put back: the
fault suite's three allowances, the racing renewal in the test of expiry, and the suppression.

**Test.** The tests themselves. `test_no_suppression_matches_every_stack_with_a_frame_of_rocksdb` is expected to fail.

**Cost.** A few seconds of tests.
