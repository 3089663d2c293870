# KB1342: removing the member that bridged a broken link stopped the set

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** In a set of three with one link down, `member remove` of the third member succeeded. The other two could not reach each other, so
nobody could undo it.

**Cause.** The roll call counted answers that came through the member that was leaving.

**Fix.** The leader learns from the link reports which links are down, and [judges the change](../design/judging-changes-of-members.md) without the
leaver.

**Tests.** `test_the_only_bridge_is_not_removed`, and the simulator's `CheckChangesOfMembers`.
