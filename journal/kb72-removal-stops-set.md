# KB72: with one member down, removing a running one stopped the set

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The leader logged the change, could not commit it, and stepped down. Nothing could undo it.

**Cause.** Nothing checked that the new configuration had a working majority.

**Fix.** The leader refuses to take a vote away unless a majority of the remaining voters are live, verified and not copying. A member that
has just died passes for live for 0.8 s, so the request first waits for each remaining member to answer, or for that time.

**Test.** `Membership.ARemovalThatWouldLeaveNoWorkingMajorityIsRefused`, and `tests/e2e/test_member_changes.py`.

**Cost.** A removal takes about 0.2 s longer, or 0.9 s with a remaining member down.
