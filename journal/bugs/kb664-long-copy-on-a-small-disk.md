# KB664: a copy whose log took most of the disk was followed by another

**Found by** an independent, model-run check of the fixes to copying.

**How it showed.** A copy brought over 2 GiB of log and left 300 MiB free. The member took no entries for 22 to 42 s, and then had to copy again.

**Cause.** A member also declines entries while its unapplied log exceeds the free room. The fix of KB561 left that bound alone.

**Fix.** The log that it began with does not count there either, while more than 256 MiB are free. Applying that log frees it.
"Unless it is short of space" would not do as the condition, since that measure counts the unapplied log twice and always holds here.

**Test.** `test_a_follower_takes_entries_while_it_applies_a_long_log_that_it_began_with[257]`.

**Cost.** A member that cannot apply such a log may fill its disk until 256 MiB are left. With less than that it declines entries as before.

**Later.** With the [ledger](../design/disk-ledger.md), the log cannot take the room of a flush, so the limit of 256 MiB is gone.
