# KB1429: a base that did not fit the archiver's disk stayed there, and stopped the log

**Found by** a model-run tester, from a lead of an earlier check.

**How it showed.** The follower that gave the last base stopped, so the next was fetched whole, onto a disk that held 1.7 bases. Its files kept all the free space, and the archive
fell 43 to 54 s behind within a minute.

**Cause.** Unused files were removed only after a base had succeeded or expired.

**Fix.** Before each file, the archiver checks that the rest of the base fits, with a twentieth of the disk or 1 GiB left for the log. A base that fails for space removes its files and drafts.
A base without which the log is of no use leaves no such room.

**Tests.** `test_a_failed_base_frees_the_archivers_disk` and `test_a_base_that_does_not_fit_does_not_stop_the_log`.
