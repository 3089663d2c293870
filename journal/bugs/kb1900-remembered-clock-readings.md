# KB1900 to KB1903, KB1844, KB1845, KB1852: remembered clock readings made dates early and expiry premature

**Found by** model-run checks of release 0.6.1.

| | How it showed |
|---|---|
| KB1900 | A minority was down, all machines froze for an hour, and one follower's clock was put right late. The dead members' readings outvoted the leader's right clock, and a TTL index deleted all that was written meanwhile |
| KB1901 | A member was shut down for its fast clock. Its last reading later backed a jump of the leader's clock, and every fresh document expired |
| KB1902 | With right clocks and four staggered pauses, a message that had waited out one pause confirmed another's, and a date was 6 s early |
| KB1903 | A follower's late message made a slow leader's dates 1.3 s early |
| KB1844 | After a freeze that neither of the leader's clocks showed, the first writes had dates from before it |
| KB1845 | So had `$$NOW` in a read, which did not wait |
| KB1852 | A slow leader's first dates after a pause of all members were from before it |

**Cause.** Dates and expiry went by readings that members had sent unasked. Nothing tells how old such a reading is, or whether its clock still shows that.

**Fix.** They use only [the answers to a question](../design/clock-rounds.md) that was asked after the request. A silent member's reading also no longer backs a stamp of the log.

**Tests.** The simulator's `CheckClocks`, `ClockRoundsTest`, `MajorityClock.ADeadMembersFastClockBacksNoStamp`, and `tests/e2e/replication/test_dates.py`.
