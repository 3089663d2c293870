# KB680: a harmless force is refused in doubt

**Found by** an independent, model-run check of the fixes to the store.

**How it showed.** One survivor had a store of 0.5.1 and no log. The other had crashed, and its log held every write. A force of the two was refused.
The first choice that the refusal offered left 30 of 100 acknowledged inserts. Release 0.5.1 accepts that force and keeps all 100.
A kill just after a flush causes the same doubt on this release. If another survivor than the one asked has the doubt, the force times out.

**Cause.** The fix of KB452. Such a store may have moved past its note, so its term is unknown, and the other survivor has applied too little to vouch for it.

**Fix.** Only the advice. The refusal gives the store's position and the newest log's end. It first offers to force the others, since that choice saves the store
that it leaves out. For the second choice it says to copy the directories first.

The refusal stays. The members report the same here as in KB452, where the force loses writes, so passing one would pass the other.

**Tests.** `LossyForce.ARefusalInDoubtGivesBothChoicesAndWhatEachLoses`, and the known `test_a_force_that_would_lose_nothing_is_accepted`.

**Cost.** None.

**In 0.6.0.** The store saves its term with its position, so there is no doubt. See `test_a_force_that_loses_nothing_is_accepted_after_a_kill`.
A store that an earlier release ran last can still be refused in doubt.
