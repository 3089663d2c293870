# KB1800, KB1801: a setback or late stamps were missed if the archiver fetched them later

**Found by** a model-run tester of the fixes for KB1703 and KB1785.

**How it showed.** The archiver was stopped while the clocks of a set of three went back. A restore exited with 0, and lacked over 200 acknowledged writes or had over 50 later ones (KB1800). `archive status`
listed a spell of 20 s of late stamps as restorable (KB1801).

**Cause.** Both read only slices with the same time as the slice before. Late stamps go on for a moment before a setback, so its first slice has a later time, and an archiver that caught up put all of it there.
It also left late stamps in the midst of a slice.

**Fix.** One rule, `MayBeIrregular`, says which slices a restore and `status` read: those whose time stands, the one after each, and those that span over 3 s. A restore judges by the entries in them, wherever
they were cut. The slicer gives late stamps slices of their own, and cuts after 3 s of log, so that a log that it fetches later need not be read.

| Option | Why it lost (by reading) |
|---|---|
| Only cut differently | Archives that exist would stay wrong |
| Only read long slices | After an archiver was away for a day, `status` would read that day's log for a week |
| Mark a plain slice in its name | Release 0.6.0 would not find such a slice |

**Cost.** An archiver that catches up saves a file for each 3 s of log, or for ten times what a save takes if that is longer. Slices that 0.6.0 saved while it caught up are read by `status` and by a restore to an earlier time.
If one of the slices that are read is damaged, that restore fails until the file is put back or deleted. Nothing was timed on a large archive.

**Tests.** Both cases of `test_slow_clocks_are_found_in_a_log_that_was_fetched_later` failed before. `SetbackTest` has slices as 0.6.0 cut them. `DoubtFinderTest` now requires `status` to match a restore at every
time, and a restore to end as if each entry had a slice of its own. It passed once with 1,000 random logs.
