# KB39: a cut manifest gave an index with entries missing, or an empty collection

**Found by** two independent, model-run checks: one of damaged disks, and one that followed up its leads.

**How it showed.** A member lost the end of RocksDB's `MANIFEST` after a job had ingested tables. It started without a warning. A short
build's index was ready with no entries, a long build ended with a gap, and a migration switched to an empty copy. As leader, that member
then accepted a second document with an existing `_id`, which replaced the first on the healthy members.

**Cause.** RocksDB takes a short or zeroed last record for a torn write, and opens the state before it. The log replays lost flushes, but
not lost ingests. Three records outside the manifest vouched for ingests and were never checked: `FINISHED`, a merge's checkpoint files,
and the note of a migration's comparison.

**Fix.**

- A cut loses the latest ingests and keeps all before them. So a checkpoint file and the list of short builds each name one entry that
  only the latest ingest added (`src/store/files/witness.h`). If the store lacks it, the job goes back to the checkpoint in the store, or the
  index is built again. If an earlier attempt had already ingested that entry, the checkpoint takes a flush in place of a file.
- A comparison begins only after a flush has recorded the whole drain. A migration that resumes with less than that drops the comparison.

The manifest's number and size would not do as proof, since both change at each opening. Treating the store as damaged would cost a whole
copy for what one job can redo.

**Test.** `tests/crash/cut_manifest_test.cc`: all four cases fail without the fix.

**Cost.** One empty step and one seek for each round of a merge. The list of short builds has a new layout and name, `BUILT`. Release
0.4.1's records carry no proof. So if a member crashes under 0.4.1 and restarts under this release, it counts the entries of its unflushed short
indexes before it uses them, and a merge counts
what it had merged (KB184). The first try simply built those indexes again, which
`test_old_directories.py` rightly refused.
