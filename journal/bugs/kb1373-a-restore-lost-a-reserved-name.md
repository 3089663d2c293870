# KB1373: restoring a dump of `config` dropped the live collection for good

An independent, model-run check of 0.6.0 found it. `mongorestore --drop` dropped it, and could not make it again.

**Cause.** New collections in `config` and `local` are refused, and a dropped one counted as new.

**Fix.** A drop keeps such a name in the catalog, and it may be used again. Refusing the drop would have broken "existing ones keep working". Opening the whole database
would let new collections in, which dumps leave out.

**Test.** `test_a_restore_can_make_the_collection_that_it_dropped` in `tests/e2e/upgrades/test_reserved_databases.py`.

**Limit.** A member of an earlier release keeps no name, so restore such a dump after the last upgrade.
