# KB633: a nearly full member got its vote, and the set took no inserts

**Found by** an independent, model-run check of the fix for KB564.

**How it showed.** One of three members was dead, and its replacement's disk was nearly full. `member add` exited 0, and no insert passed in the next 8 s.
A set of one that took such a second member did the same.

**Cause.** Only removals asked whether the members with room would still be a majority.

**Fix.** The leader holds back a vote that would make the set full, and gives it once there is room. A joiner that has not yet told of its disk is taken
to be short of space, or a small set would promote it first. `member add` fails after 30 s, and says why. Inserts went on in both cases.

**Test.** `Addition.AJoinerThatWouldMakeTheSetFullGetsItsVoteOnceItHasRoom`.

**Cost.** A vote that the majority would need waits for the joiner's first gossip. As with any joiner, other removals wait until it has its vote or is removed.
