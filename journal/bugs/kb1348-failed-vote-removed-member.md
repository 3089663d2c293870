# KB1348: a failed `member set --votes 1` removed the member

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** The member was down, and after 30 s it was gone from the set with its tags.

**Cause.** Every silent joiner was withdrawn by removal.

**Fix.** A joiner that was a member before goes back to having no vote, with its earlier placement.

**Tests.** `test_a_member_that_is_down_when_it_is_given_a_vote_stays_as_it_was`.
