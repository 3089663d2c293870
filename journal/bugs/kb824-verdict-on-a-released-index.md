# KB824: a member that migrated in place passed a unique index with duplicates

**Found by** an independent, model-run check of migrations in place, before any release.

**How it showed.** A follower had released its old copy, and won an election during a unique build's verdict. The index was committed with two equal keys.

**Cause.** Only lookups by name and by `_id` refused a collection that defers its writes. The verdict finds its collection by id, and read an index that was empty.

**Fix.** Every scan of an index now refuses such a collection. The member neither votes for its builds nor judges them until it has replayed.
