# KB309: deletes during a backup filled its source's nearly full disk

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Inserts were refused with 290 MiB free. The operator began a slow backup, and deleted a third of the documents. The
source fell to 12 MiB free, and then exited at a flush.

**Cause.** The compactions that free deleted data wrote new tables, while the checkpoint's hard links kept the old ones.

**Fix.** A member that is short of space measures the files that only backups keep. Once those exceed half of the free room, it closes
their checkpoints, and the command goes on with another member (KB311). Not sweeping during a backup was rejected: ordinary compactions
would use up the room in the same way, once the other members take inserts again.

**A member's copy** kept its donor's tables in the same way, and is now given up by the same rule. Its receiver goes on to the next donor.
That alone could go on for ever where writes replace tables faster than any donor sends them. So a donor that has given up two copies for one
member has the set refuse inserts and updates during the next. Deletes alone replace only so many tables. The refusal ends with the copy,
or once that has asked for nothing new for 30 s. Refusing at once was rejected, since another donor may have room.

**What remains.** A backup's pin delays the freeing on every member by up to a minute.

**Test.** `test_a_backup_is_given_up_once_it_keeps_deleted_data_on_a_full_disk`.
`test_a_copy_keeps_no_more_deleted_data_than_its_donor_has_room` failed without the second fix.
`Replica.TheSetStopsGrowingForACopyThatItsDonorHasGivenUpTwice` covers the refusal.

**Cost.** A backup of a nearly full set can fail while data is deleted, or while the store compacts much of it.
A copy can then start over, and at worst the set takes no inserts or updates while it runs.
