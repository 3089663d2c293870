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

Release 0.5.1 left a gap. A whole directory that was put back kept its id, so after a force a later snapshot of its store still passed. Now a log also
takes a new id at each start that its crash mark does not vouch for. It remembers where it ended under each earlier id, and a store of that id fits
only so far. So an old store of the same history is still replayed onto. A new id at each force would not do: after a reboot, a set of one goes on from an old
directory with no force.

A log from 0.5.0 likewise notes where it ended when a later release first opened it, and refuses a store without a list that is further on. A log that
still has its first entry does not, since 0.5.0 could rebuild a store from it (KB535).

**Tests.** `test_wrong_volumes.py`. Those of the gaps are `test_a_store_from_a_history_that_was_undone_is_not_replayed_onto` and
`test_an_upgraded_log_refuses_an_older_releases_store_from_past_the_upgrade`.

**Cost.** Two small files, written at a first start, after a reboot and after a copy. A `store/` that was copied by hand from another member is now
copied again.

**Not covered.** A log that no release after 0.5.0 has opened has no id, and is trusted by its position. So is such a store, within what a log of that
age held at its upgrade, or until that log has been trimmed and opened again: nothing in the store names its set. `tests/known/test_volumes.py` shows it.

**In 0.6.0.** With a damaged `log/ID`, release 0.5.2 took any store. The [history id](../design/history-id.md) replaces both files, and a damaged one of 0.5.2 is a misfit.
`test_old_volumes.py` shows it. A log and a store that 0.5.0 or earlier both ran last still match by position alone.

**Why the rest has no fix.** A store of 0.5.0 names neither its set nor its term, and a log that is trimmed to the store's position says nothing of the data. Such a
log with its own store, and with another set's store of that position, differ only in documents that nothing else describes. So any rule treats both alike, and
refusing both would refuse every old directory. Where the log still has applied entries, they could be compared with the store. That would cover only some
directories, and was not built. In a set of several members, `underway index verify` finds the wrong store.
