# KB533: a force took another set's directory

**Found by** an independent, model-run check of the fixes to members and wrong disks.

**How it showed.** One survivor had lost its log, and the other had a whole directory from before a restore. The force succeeded, and the
set had none of 40 acknowledged inserts.

**Cause.** The sets' ids were compared only if the log seemed to be behind the store, but the positions of two sets do not compare.

**Fix.** The ids are compared first.

**Test.** `test_a_force_does_not_prefer_another_sets_whole_directory`.

**Cost.** A force that names a survivor with another set's store and no log is now refused even if that store is behind. Empty it or leave
it out.
