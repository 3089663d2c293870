# KB1223: an unreadable sector under a small file was never repaired

An independent, model-run check of 0.6.0 found it. **How it showed.** With a bad sector under the manifest, `CURRENT`, `IDENTITY`, `VERSION` or a table of under 4 KiB, a member exited at every start.

**Cause.** Only tables were read by the code that tells a bad sector from an outage. It asked the two ends of the file, which in a small one lie in the bad block.

**Fix.** The store's other files are read by the same code. For a file of one block, the device is asked by a direct read of the largest file beside it, so that no cache answers.

**What failed.** Asking a neighbour for files of any size turned a large table that is wholly unreadable into damage. That is no bad sector, and `test_an_outage_of_a_disk_is_not_damage` caught it.

**Test.** `test_a_member_with_an_unreadable_manifest_is_repaired`.
