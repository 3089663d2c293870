# Marks that the leader logs

**Problem.** An index's marks decide a query's order, and each member took them from the versions of documents that it had met. Three cases were left in which those
differ, for good: KB723, KB1688 and KB1690. Each had a test that failed.

The options were weighed by reasoning, and only the last was built.

| Option | Obstacle |
|---|---|
| The leader logs a mark before the write that needs it, and plans use only logged marks | It is exact. But a write path that forgot would give wrong answers instead of another order, and a transaction would change the catalog in the middle of a statement |
| The leader logs its own marks, and members take them in place of theirs | A member would have to tell a mark of the past from one that a later write needs |
| Members compare digests, and log only on a difference | Digests differ all through each build and migration |
| The union, in each collection's definition | A new definition makes writers wait and long statements start again, at each first array |
| **The union, beside the definitions** | Orders can differ until the entry is applied |

Twice a second, a member tells the leader the marks that its catalog lacks. The store keeps a list of such collections, so a set with none to tell pays nothing.
A plan uses its member's marks and the catalog's. More marks only widen bounds, so no answer depends on the sharing.

The cluster key's mark is logged by its path, and stays through migrations. That let the special case of KB1688 go, which removed the mark when a format was wanted again.
The price is that a migration away and back no longer clears it.

**What remains.** The difference lasts until the next note and its commit, about half a second. A member that was away with a mark of its own changes the others' order once, when it returns.
The rules of `store/batch_marks.cc` stay, since they make that window rare: without them it would open at every late build.
