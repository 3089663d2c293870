# KB623: `member force` failed though it took effect

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** The survivor that was named first had an empty disk, and had once joined the set. The command ended with `its set is ""`.

**Cause.** While it replayed a configuration without itself it named no set, so the tool broke its request off.

**Fix.** The tool sends the force on a direct connection, which expects no name.

**Test.** `test_a_force_succeeds_though_its_sponsor_replays_a_set_without_itself`. The fault is a race, so it does not fail every time without the fix.

**Cost.** None.
