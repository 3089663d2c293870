# KB101: a `collMod` that failed as "not primary" had made half of its change

**Found by** an independent, model-run check that followed up the others' leads.

**How it showed.** One `collMod` of `hidden` and `expireAfterSeconds` failed with 10107 during a step-down, and the new expiry was in force.

**Cause.** It was two log entries, the second after the first's commit.

**Fix.** From set version 6, `SetExpiry` carries `hidden` too. `createIndexes` with `prepareUnique` must stay two steps, so it now reports a
lost leader between them as 11602, which tells the caller to ask again.

**Test.** `test_hidden_and_expiry_change_in_one_entry` in `tests/e2e/test_index_pairs.py`.

**Cost.** A new field in a log entry. While a member still runs an earlier release, the two options need a `collMod` each.

The same step gave 276 when a leader that was still building the index handed over (KB114, found by a model-run tester of the core). That
is now 11602 too.
