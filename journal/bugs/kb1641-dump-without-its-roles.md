# KB1641: a dump that was restored without its roles made an administrator

**Found by** a model-run tester of the operator's tools.

**How it showed.** A restore of MongoDB's dump was refused for its custom role `admin`, so the operator left out `admin.system.roles`. The user of that role, who had only SCRAM-SHA-256, then administered everything.

**Cause.** The fix of KB1354 trusted that the dump's custom roles were staged too.

**Fix.** If the restore names no collection of roles, every role is unlisted, and passes only for a user that is known to come from Underway.

**Cost.** Underway's whole dumps have no roles either. So one in 64 users with `admin`, `archive` or `readWriteDocuments` in whole dumps of earlier releases is now refused too, as in their dumps of one database.
Such a user's document is equal to one of MongoDB's, and a refusal is the lesser harm.

**Test.** `test_it_is_also_refused_if_the_dumps_roles_are_left_out`.
