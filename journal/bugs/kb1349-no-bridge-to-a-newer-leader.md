# KB1349: a member could not use a bridge to a leader that it did not know

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** It heard the leader through a third member, could not answer, and did not catch up.

**Cause.** Routes existed only for the members of its own, old configuration.

**Fix.** A sender without a route is answered through the member that forwarded its message.

**Tests.** `RoutesTest.AnUnknownMemberIsAnsweredTheWayThatItsMessagesCome`.
