# KB1731: a pause of a member of 0.6.0 puts the time before a later restart in doubt

**Found by** a model-run tester of the fix for KB1699, which caused it. It is open.

**How it shows.** With right clocks, the only member, of 0.6.0, is paused for 8 s, writes and restarts, all while the archiver is paused. The 8 s before the restart are refused until the note in `doubts/` is deleted.

**Cause.** That release marks no stamp as late, so the archiver takes the step for a freeze and allows for it. It then sees a fall of that size.

**What failed.** The archiver made no allowance for such a step if the member tells no time. A restore into the pause was then right. But take a clock that jumps 8 s ahead, logs a write, and is put right in an outage, all
while the archiver is paused. A restore into that outage then exited with 0, at a place before the acknowledged write. So it was undone.

**Why no fix exists.** A pause of 8 s and then an outage of 1 s give the same log under 0.6.0 as that jump and then an outage of 9 s. The archiver reads both at the same moment, with the same clocks. A time 4 s after the
step's start is before the write in one case, and after it in the other. So only a refusal is right in both. Members of 0.6.1 log a pause, which tells the two apart.

**Tests.** `tests/known/test_doubted_outages.py` keeps the pause. `test_a_jump_of_0_6_0_that_is_read_only_after_an_outage_is_in_doubt` guards the jump, and failed with the attempt.
