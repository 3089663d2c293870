# KB721: a restored backup changed itself

A restored set's first leader resumed every unfinished `runAsJob` statement, also one that the operator had aborted after the backup, and expired
documents at once. So the backup could not be read as it was taken.

`underway restore` now writes a hold into the restored store: a record that lists the collections that have a TTL index, and a pause on each unfinished statement. Both
are session records, so they survive restarts and reach the members that copy the store. Statements had no pause, so they gained one, with a limit.

Four other designs were dropped.

- Deriving the hold from the founding configuration needs no write, but it would also hold every set that 0.5.2 restored, at its upgrade.
- One flag for all expiry would leave a TTL index that is made later silently idle.
- Holding the backup's indexes by id (`ef0f22d`) let `index replace` end the hold, since the replacement has a new id. That was KB745.
- Writing the hold into an installed `store/` broke `test_a_store_can_be_given_its_own_disk_after_a_restore`. The restore now opens the copy in a scratch
  folder, and leaves a checkpoint of it in `install/`.

Tests: `test_documents_expire_only_once_expiry_is_resumed`, which fails on 0.5.2, and `test_an_unfinished_statement_waits_for_the_operator`.
