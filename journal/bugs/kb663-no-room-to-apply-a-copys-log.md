# KB663: a copy was installed with no room to apply its log

**Found by** an independent, model-run check of the fixes to copying.

**How it showed.** A burst of 333 MiB of log nearly filled the 400 MiB disk of a member that was copying. It installed the copy, and stopped since its store
could not flush. It stopped again at each start, until it was emptied.

**Cause.** Only a flush frees the log, and nothing kept room for one. The fix of KB563 acts only on a disk that is quite full.

**Fix.** A whole copy is dropped and made again if the room after the switch would be less than its log, counted up to 256 MiB. The need is an estimate,
so a process never drops two in a row: under steady writes it would otherwise never end a copy that might have worked.

**Test.** `test_a_copy_is_made_again_if_there_is_no_room_to_apply_its_log`.

**Cost.** A member with under 256 MiB to spare can make one copy more than it needed.

**Later.** With the [ledger](../design/disk-ledger.md), apply waits for room to flush, so any log is applied in 128 MiB. A copy that leaves less is always dropped.
