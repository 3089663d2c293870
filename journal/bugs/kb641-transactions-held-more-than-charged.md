# KB641: open transactions held three times their limit

**Found by** an independent, model-run check of the fix for KB582.

**How it showed.** Open transactions that each inserted an indexed array of 1,000 numbers took a member from 50 to 815 MiB before the limit of 256 MiB refused one.

**Cause.** A transaction was charged for the bytes that it wrote to its branch, but not for the branch's items or the unused part of its blocks.

**Fix.** It is charged for the branch's own count, if that is more. That count is used only up to 64 MiB, so that the largest transaction still fits. The finder's script now reaches 400 MiB, in one run. The allocator's overhead is still not counted.

**Test.** `WriteMemoryTest.ATransactionIsChargedForAllThatItsBranchHolds`.

**Cost.** The limit is reached sooner: by 1,552 such transactions, where it was 3,714.

`tests/known/test_little_room.py` shows what remains.
