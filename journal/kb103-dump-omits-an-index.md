# KB103: `mongodump` omitted a committed index that its member was still building

**Found by** an independent, model-run check that followed up the others' leads.

**How it showed.** A dump from a late leader or follower exited 0 without an acknowledged index, even a unique one.

**Cause.** `listIndexes` lists what is ready on that member, and other programs rely on that.

**Fix.** For a client whose `appName` contains `dump`, it waits while a committed index of the collection is not ready, and fails retryably
after 12 s. Nothing else in the request tells a dump tool from an application, so one with another name is not covered.

**Test.** `test_tools_go_by_the_committed_definition_on_a_late_leader` in `tests/e2e/test_index_pairs.py`.

**Cost.** A dump from a member that is far behind with a build fails.
