# KB71: copies and backups came from a member without a committed unique index

**Found by** an independent, model-run check of jobs.

**How it showed.** A replaced disk copied a follower that was still building the index, and one more death stopped all inserts. A set that was
restored from such a follower refused inserts until the build had run again.

**Cause.** A donor was either complete or not, and none was during any migration. `backup` did not ask at all.

**Fix.** A receiver asks in turn for everything, for every committed index, for every index that refuses duplicates, and for anything.
`openCheckpoint` says whether the member has those indexes, and `backup` passes over one that does not. Under `--from` it says so.

**Test.** `test_copies_and_backups_come_from_a_member_with_every_unique_index`.

**Cost.** The leader is the donor more often. The request has two more values, which an older donor reads as "everything".
