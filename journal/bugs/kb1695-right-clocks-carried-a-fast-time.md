# KB1695: documents went on expiring early after the fast clocks had become a minority

**Found by** a model-run tester of the fix for KB748, which caused it. No release has it.

**How it showed.** Three clocks of four were an hour fast, and one was put right. A document that was inserted after that, with 600 s to live, was gone in 3 s. The same happened in a set of one with a fast
clock, after it got a second voter with a right one.

**Cause.** Expiry carried on a time that a majority had once reached, as long as it was not past the median. In a tie the median is the later clock, so half of the clocks were enough.

**Fix.** The bound is now the time that a majority's clocks show, each carried on from when it was last heard. A member that is down still counts with its last reading, which is what KB748 needs.
So a fast clock that is put right out of the leader's hearing counts as fast until it is heard again.

**Tests.** `MajorityClock.HalfOfTheClocksCannotCarryATimeOn` and `ANewVoterDoesNotCarryOnTheTimeOfASetOfOne`.
