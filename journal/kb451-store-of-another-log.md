# KB451: a log was replayed onto another set's store

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A set went back to a backup. Later one member's `store/` was put back from a snapshot that predated the restore. The
member passed `status`, and as leader had 54 of 100 acknowledged inserts, and 50 documents that the set never had.

**Cause.** A store counted as the log's if the log held its position. The same went for the stores of two sets attached the wrong way
round, and for a log that was mounted after its member had been forced without it.

**Fix.** A log gets a random id whenever it begins on a store: at the first start, when it starts afresh, and with a copy. The store lists
the ids of the logs that can go on from it. If the two disagree, the log starts afresh and the member copies another. Until the store
moves on it still accepts its earlier log, and the log is kept (KB450), so putting the right disks back loses nothing.

The set's id and epoch would not do: after a force, one position of one epoch can hold different entries on two disks (KB452).

**Tests.** The last four of `test_wrong_volumes.py`.

**Cost.** Two small files, written at a first start and after a copy. A `store/` that was copied by hand from another member is now
copied again.

**Not covered.** A log that no release after 0.5.0 has opened has no id, and is trusted by its position. So is such a store, unless a later release began the log:
nothing in it names its set. A whole directory that
is put back from a snapshot keeps its id, so if it is then forced, a later snapshot of its store from before the force still passes.
`tests/known/test_volumes.py` shows the first case.
