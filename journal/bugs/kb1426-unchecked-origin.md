# KB1426: a flipped bit in a backup's `ORIGIN` passed `restore`

**Found by** a model-run test of the operator's tools.

**How it showed.** `restore` exited with 0, and the new set's cluster time was 63 years ahead.

**Cause.** The manifest covered only the files of the store.

**Fix.** The manifest holds the text of `ORIGIN` too, and `restore` compares them. The field is optional, so older backups restore as before.

**Test.** `test_a_restore_notices_a_damaged_origin`.
