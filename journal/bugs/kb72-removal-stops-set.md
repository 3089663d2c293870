# KB72: with one member down, removing a running one stopped the set

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The leader logged the change, could not commit it, and stepped down. Nothing could undo it.

**Cause.** Nothing checked that the new configuration had a working majority.

**Fix.** The leader refuses to take a vote away unless a majority of the remaining voters are live, verified and not copying. They must also have
synced an empty entry that the request logs first. The first fix only waited for their heartbeats, and an independent, model-run check of it
(KB170) stopped the set beside a member whose log was full or hung.

**Test.** `Membership.ARemovalThatWouldLeaveNoWorkingMajorityIsRefused`, `Membership.AMemberWhoseDiskHangsDoesNotCountAsRemaining`, and
`tests/e2e/test_member_changes.py`.

**Cost.** A removal takes one sync longer, 0.9 s with a remaining member down, and 10 s with one whose disk hangs.
