# KB58: after an upgrade from 0.3.1 during a build, one update crashed every member

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** 0.3.1 scanned a document with over 100,000 mostly equal values, and recorded it as unindexable. After the upgrade the
document was shortened, and every member died when the build completed, again at each start. If it was deleted, no job was coordinated.

**Cause.** Since 0.4 that document has entries, so a change of it never removes the record. `FindUnindexable` then met a record whose
document was fine or gone.

**Fix.** A record that does not match its document makes an index stale (`src/store/indexes/stale_indexes.h`). A job checks its targets before it
completes them, and starts again. A store checks its complete indexes when it is opened or installed, and drops a stale one to build it
again. An error in checking or planning one job no longer stops the others.

**Test.** `tests/unit/job/old_keys_test.cc`.

**Cost.** One seek for each index at a start. A stale index is built twice.
