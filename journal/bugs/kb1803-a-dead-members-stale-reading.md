# KB1803 and KB1804: a dead member's delayed message held the set's time back

**Found by** a model-run tester of the archive's fixes.

**How it showed.** A member with a slow clock was paused for 8 s, and another died 3 s into that. Once the first led, every restore had writes from up to 5 s after its time. If instead the third member had the slow clock, dates were 5 s early and the archive stood still (KB1804).

**Cause.** On waking, it read the dead member's last message, which made that clock look 5 s slow. Nothing replaced that reading, and it was the median.

**Fix.** A reading that falls by over half a second needs a message a second later to confirm it. If the member falls silent instead, its earlier reading counts again.
Meanwhile a leader whose own clock is behind marks its stamps as late.

**Test.** `MajorityClock.ADeadMembersMessageThatWaitedOutAPauseDoesNotHoldTheTimeBack`.

**KB1824.** A model-run tester found a gap. If the delayed reading was lower still than the leader's slow clock, that clock was the median, and its stamps passed as exact for a second.
They are now late whenever a reading is in doubt and the next clock above is ahead. `SuchAMessageDoesNotVouchForALeaderThatIsALittleSlow` shows it.

**KB1826.** The same tester found that the dead member's last round trip still counted. Under a leader whose clock was 3 s fast, every stamp then seemed delayed, and the archive stood still.
Only members that were heard within 2 s of the newest reading now count. `ADeadMembersLastRoundTripDoesNotExplainAFastLeader` shows it.

**KB1840.** Another model-run tester found that KB1824's fix refused restores for 2 s after one follower's fast clock was put right. That rule now holds only beside an unconfirmed fall.
`AFastFollowerThatIsPutRightMakesNoStampLate` shows it.
