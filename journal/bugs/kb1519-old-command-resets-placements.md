# KB1519: `member add` of release 0.5.2 reset every member's vote, priority and tags

A model-run test of upgrades found it. **How it showed.** In an upgraded set, an operator's machine still had the old command. A hidden member without a vote became a visible voter that could lead.

**Cause.** That command sends the list back with hosts alone, and an absent field means its default, as on MongoDB.

**Fix.** The command names its release in the handshake. The leader refuses its change of members if any member has a placement, and says to upgrade it.

**Test.** `test_the_old_command_resets_no_placement`.
