# KB450: a start without the `store/` mount gave up an intact log

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** After a power cut every member started before `store/` was mounted. With the mounts back the set still waited for an
operator, and after a force none of the last 500 acknowledged inserts remained.

**Cause.** The empty store was behind the trimmed log, so the log started afresh. Its files stayed in `damaged/`, but nothing ever looked
there, and that folder lies inside `store/` if a blank disk is mounted.

**Fix.** A log that does not fit the store also stays in `log/kept/`, as hard links. A later start puts it back if the store fits it and the
fresh log has taken no entry. The newer term and vote stay, and the member is unverified, as on any old disk.

Refusing to start was rejected: a member whose store is really lost must repair itself with the same command line.

**Test.** `test_members_that_start_without_their_stores_lose_nothing`.

**Cost.** If `log/` or `store/` is a mount, the old log now also takes room on the log's disk until the member has caught up.
