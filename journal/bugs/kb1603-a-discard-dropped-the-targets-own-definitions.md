# KB1603: `abort --discard` dropped a view and an empty collection that the target had before

A model-run reading of the fixes for 0.6.1 left it as a lead, and a later model-run test showed it, as KB1626. **How it showed.** The target's view over its own collection gave no rows, and its empty collection lost a unique index.

**Cause.** The mirror takes over an equal view or an empty collection of the same name, and kept no note that it had been there.

**Fix.** It first saves the definition, with its indexes, in a record of its own. A discard drops the copy and makes the original again. Deleting only the documents was rejected, since the mirror changes the options and indexes too.

**Test.** `test_a_discard_leaves_what_the_target_had_under_the_same_names` in `mirrors/test_others_data.py`.
