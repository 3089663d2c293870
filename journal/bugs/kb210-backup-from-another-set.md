# KB210: `backup --from` saved a member of another set

**Found by** an independent, model-run check of the latest fixes, as a lead.

**How it showed.** With the URI of one set and the address of a member of another, the command succeeded and saved the other's data.

**Cause.** The address was dialled as given, past the checks that the URI's hosts go through.

**Fix.** An address that is not among the URI's members must give the same name and id of its set as one that is.

**Test.** `test_no_backup_is_taken_from_another_set`.

**Cost.** None.
