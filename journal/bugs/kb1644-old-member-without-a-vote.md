# KB1644: the way back failed beside an old member without a vote

**Found by** a model-run tester of the operator's tools.

**How it showed.** The voters were upgraded, and a member without a vote was not. By the manual a voter could still go back to 0.6.0, but it never caught up, and nor did the old member.

**Cause.** The set version rose without regard to members without a vote, so that a dead remote site should hold up no upgrade.

**Fix.** Such a member is passed over only if the leader has not heard it for an election timeout, or if it is already too old for the set. A new leader first gives it two timeouts to answer.

**Not covered.** A member that was away while the version rose gets no entries until it is upgraded, and its own old binary says only that it is far behind.

**Test.** `test_an_old_member_without_a_vote_holds_the_set_version_until_it_is_away`.

**Expected failure.** `test_an_old_member_without_a_vote_catches_up_after_an_upgrade` in `tests/known/test_beside_0_6_0.py` shows what is not covered. It passes if the member returns with the new binary.
