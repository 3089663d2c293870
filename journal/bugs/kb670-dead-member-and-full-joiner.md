# KB670: a dead member and a nearly full joiner waited for each other

**Found by** an independent, model-run check of the fix for KB633, which caused it.

**How it showed.** One of three members was dead, and its replacement was short of space. The addition, the removal and a swap each failed after 30 s.

**Cause.** The vote was held back only because the dead member still counted, and a removal waited for every joiner.

**Fix.** A silent member leaves ahead of a joiner that waits for room. The removal is still refused if too few of the rest work or have room.

**Test.** `Removal.ADeadMemberDoesNotWaitForAJoinerWithoutRoom`. Its first form passed without the fix. It now waits until the dead member is missed
and the joiner has measured its disk.

**Cost.** None.
