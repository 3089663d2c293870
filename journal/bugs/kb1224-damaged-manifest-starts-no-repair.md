# KB1224: a damaged manifest failed every backup, and started no repair

An independent, model-run check of 0.6.0 found it. **How it showed.** A bit flipped in a running member's manifest. Each backup and copy from it failed, and the member stayed healthy.

**Cause.** An open store never reads its manifest again. Only the checkpoint's copy was read, and its failure was told to the client alone.

**Fix.** When a checkpoint meets damage, the store reads its own manifest and the tables that hold its position. Their checksums decide, so that a missing file of the checkpoint sets no store aside.

**Test.** `test_a_backup_that_meets_a_damaged_manifest_starts_a_repair`.
