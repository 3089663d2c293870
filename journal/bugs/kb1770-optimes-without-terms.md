# KB1770: a member on an abandoned branch counted as caught up

A model-run review found it by reading, and no release has it. **How it showed.** Only through a relay, which gave a member's `hello` a later time in an earlier term. `finish` passed without consent. No real member was brought into that state, which takes a deposed leader whose clock is ahead.

**Cause.** The wait for the exchange of `root` compared only times. Such a member has yet to roll back, and may lack the exchange.

**Fix.** A member must also have reached the leader's term.

**Test.** `test_a_later_time_of_an_earlier_term_does_not_count_as_caught_up` in `mirrors/test_outdated_members.py`.
