# KB264: members that started without their logs founded a new set on their stores

**Found by** an independent, model-run check of the fixes to the store.

**How it showed.** Every member was started with `log/` not mounted. They founded a set on their stores as last flushed, and served
without the acknowledged writes that were only in the logs.

**Cause.** A store with no log beside it was taken for a restored backup.

**Fix.** Only what `underway restore` leaves, an `install/` with no log in it, counts as a restore. It now stays until the first log is
durable, so a crash in the first start changes nothing. Any other member without a log gets an empty one that knows of a commit: it catches
up from a set that runs, and a majority of such members wait for an operator. Mounting the logs again brings every write back.

The store's position alone does not show that there was a log, since a young store may never have been flushed. So a member also
leaves a file, `LOGGED`, outside `log/`.

**Tests.** `test_members_that_start_without_their_logs_found_no_set`. `test_a_restore_founds_its_set_though_its_first_start_is_cut_short`
guards the restore.

**Cost.** To begin anew, empty the whole directory: a set whose `log/` and `store/` alone were emptied must be forced. So must one
that was made by copying only `store/`.
