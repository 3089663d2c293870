# KB85: `currentOp` waited behind the long reads that it should show

**Found by** an independent, model-run check of users, limits and overload.

**How it showed.** With every thread for long reads busy, it gave no answer.

**Cause.** It ran in their pool.

**Fix.** `currentOp`, `$currentOp`, `usersInfo` and `listQueryShapes` have a pool of their own. The checkpoint commands of a backup still
share the long reads' pool.

**Test.** `test_current_operations_are_listed_while_long_reads_hold_every_thread`.

**Cost.** Up to four more threads while they are in use.
