# KB1180: a resumed build stopped its member, after a crash took back a drop

`test_short_builds_and_patches_survive_replay` failed once: a restarted member ended on the check in `Store::Ingest` that its target is still buffering.

One job built two indexes. The store was flushed during the merge, one index was dropped, and the job completed the other without a flush. The member was then killed.
At its start the list of finished builds completed the index that was kept. The other one and the job's checkpoint were back, since the drop had not been replayed yet.
The job resumed for both indexes, and tried to ingest into the complete one. No data was harmed, but each start could end the same way until replay reached the drop.

`Builder::Resume` now starts again if any target of its checkpoint is already complete, and so builds only what is unfinished.

`ShortBuild.ACrashTakesBackTheDropOfOneOfItsIndexes` ends on the same check without the fix.
