# KB1201: a member without a leader admitted dropped users for ever

It was a documented limit, which a model-run review of 0.6.0 judged an unsafe default. A member that was down while a user was dropped took that user's login, and one that was cut off served its reads, with no limit in time.

**Cause.** Nothing measured how old the member's copy of the users was.

**Fix.** [The copy goes stale](../design/stale-users.md) 15 s after a leader last confirmed it, and at every start. The member then begins no read, and admits only
users with a role on every database. The holder of the key reads as `local.__system`.

**Tests.** The first two of `tests/e2e/security/test_safe_defaults.py`.

**Cost.** Under `--auth`, one leader's round a second for each member. A follower that is over 15 s behind makes a read wait until it has caught up.

**Open cursors** went on at first, since `getMore` passed for a local command. Now it needs current users too. The second test shows it. A cursor on a member without a leader thus ends after 15 s.

**What stays open, and why.** A dropped operator still gets the status and `/metrics` of such a member. The member has the same disk and hears the same silence whether or not that operator was dropped
elsewhere, so it admits both or neither. Admitting neither ends `underway status` and `/metrics` in every outage, which the manual promises. `tests/known/test_access.py` keeps the case.

**Admitting neither was tried, and undone.** An independent, model-run review noted that this is a trade-off and not a proof, which is right. In a trial build, a member with stale users took only the key holder's login.
The expected failure then passed. Five of the other 28 tests that ran failed, four of them in `test_survivor.py`: an administrator could no longer log in to back up or force a survivor, as the manual's recovery says to.
The key holder would need those rights, and every monitor would need the key, which reads all data, to scrape a member in an outage. That gives away more than the leak, which is a status and counters, with no document in them.
