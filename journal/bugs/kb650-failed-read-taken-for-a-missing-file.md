# KB650: a failed read of `BUILT` could leave a ready index empty

**Found by** an independent, model-run check of members under disk faults.

**How it showed.** A member crashed after a short build. At its next start one read of `BUILT` failed, and it was stopped a moment later. After a third start it listed the index, and counted 0 of 400 documents through it.

**Cause.** `Files::ReadChecked` took every error for a missing file. The start gave up the build's tables and left `BUILT` in place. The next start read it, and completed the index under a prefix that was about to be freed.

**Fix.** Only a missing or short file, or a wrong checksum, reads as none. Any other error ends the start. A `BUILT` that reads as damaged is removed, durably, before its tables are given up. `log/ID`, `store/LOGS`, `store/TERM`, `LOGGED`, `ORIGIN` and a restore's `ID` had the same mistake, and a failed read of them now ends the start too.

A build's checkpoint files and a comparison's notes are still passed over if they cannot be read, since they are then removed and their work is done again.

**Test.** `FailedStartTest` and `SmallFileTest`.

**Cost.** A member with one of these files on a bad sector does not start.
