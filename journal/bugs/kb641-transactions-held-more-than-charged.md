# KB641: open transactions held three times their limit

**Found by** an independent, model-run check of the fix for KB582.

**How it showed.** Open transactions that each inserted an indexed array of 1,000 numbers took a member from 50 to 815 MiB before the limit of 256 MiB refused one.

**Cause.** A transaction was charged for the bytes that it wrote to its branch, but not for the branch's items or the unused part of its blocks.

**Fix.** It is charged for twice the branch's own count, if that is more. That is used only up to 64 MiB, so that the largest transaction still fits. A first fix
charged the count once, which left out the allocator's overhead, and memory still grew by 350 MiB. It now grows by 180 and 188 MiB, by 200 with documents of 70 KB, and by 232 with 200 tiny documents each.

**Tests.** `WriteMemoryTest.ATransactionIsChargedForAllThatItsBranchHolds` and `tests/e2e/limits/test_transaction_memory.py`.

**Cost.** The limit is reached sooner: by 883 such transactions, where it was 3,714.
