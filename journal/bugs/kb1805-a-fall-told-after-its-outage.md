# KB1805: a follower told of a setback only after the log had shown its outage

**Found by** a model-run tester of the fix for KB1727.

**How it showed.** Three clocks that were 6 s fast were put right while all members were paused for about that long. The archiver ran. In 2 runs of 9, a restore into the pause exited with 0 and lacked up to 163 acknowledged writes.

**Cause.** A follower that wakes carries the others' clocks on by its steady clock, so for some tens of milliseconds it tells the time that they would show without the setback. If the first exact stamp after the pause came in such a
reply, the archiver judged the outage with no fall known, and forgot it. The fall came a few replies later and had no outage to be blamed on. A build that logged each reply showed this order in 5 runs of 48, and just those 5
restored wrongly. All five had pauses longer than the setback, by 0.3 to 1.2 s, so the log showed no setback either.

**A wrong guess** was that a request in flight through the pause hid the fall. The replies after the pause took a few milliseconds.

**Fix.** An outage that is read with no fall known is kept for 5 s, and is judged if a fall shows in that time. The rule that judges it is unchanged: its own stamp, at the moment when it was read, must bear the fall out. Members of 0.6.0 are
judged as before. With the fix, all 24 runs refused the time in the pause. One of them had the order above.

**Cost.** If an outage is read over a second late, and the clocks really go back within 5 s of that, the times before that outage are put in doubt too.

**Test.** `ClockWitnessTest.AFallThatIsToldOnlyAfterItsOutageIsBlamedOnItOnce`, and the two after it for needless doubts.
