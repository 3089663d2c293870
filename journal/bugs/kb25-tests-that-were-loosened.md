# KB25: tests that had become less strict

**Found by** a model-run reading of the project's history.

**How it showed.** Seven tests had been made less strict, most after they had failed. One suppression also hid every race in code that
RocksDB calls.

**Cause.** Each was changed in place of the system, or to save time.

**Fix.**

- Drops of another collection run again during a build and a migration.
- The column tests have their 60 seeds and rounds back, with the bound of 50 times the ids and the exact count of column files. Under
  sanitizers they stay shorter.
- The fault suite's lifting of its rate limit near a job's deadline needed nothing: `f1afb78` had removed it before 0.4.1.
- A full disk excuses only work that the member counts as redone, and no figure may fall. A migration's second pass is allowed only after
  the index that needs it was ordered.
- The test of expiry counts only renewals within the batch that is deleted next, and goes on until one has won.
- `tests/tsan.supp` hides RocksDB's own accesses, its destructors, its queue of writers and the memory of its memtables. The reports that the wider rule had
  hidden were all of those kinds: each was ordered by a count or a spin lock inside the library, which is not instrumented. None was a
  race in Underway's code. The memtable's tree is checked for races only in `EntryTreeTest`.
- The narrower rule did show one true race, in the tests' faulty disk: an image was written out while the disk still appended to its files.

**Test.** The tests themselves, and `test_a_full_disk_excuses_only_work_that_was_given_up` and
`test_an_index_ordered_later_does_not_excuse_a_second_scan` for the checker.

**Cost.** A few seconds of tests.

**Checked by** an independent, model-run reading of every test that changed between 0.4.1 and 0.5.0. It found the rule for a full disk and the test of expiry stricter than before.
It restored two checks: the simulator's of a lagging member, and those of the idle class. A later independent reading found both as strict as before, or stricter.

`test_slow_link` has its bound of 150 steps back. It counts only the steps that bytes waited for, since sanitizers add others; a run took 33.
`test_slow_majority` still needs only one good round, with syncs of 0.8 s. The simulator instead requires five in a row, each within 5 s, with syncs from 0.12 s.
