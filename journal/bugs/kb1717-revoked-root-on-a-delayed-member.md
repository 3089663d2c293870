# KB1717: a user that had lost `root` kept it on a delayed member

A model-run test of the fix for [KB1676](kb1676-lagging-member-kept-root.md) found it. **How it showed.** The operator revoked a user's `root`, as `check` asked, and gave `--accept unchecked-members`. That user's `$merge` on the delayed member was acknowledged after `finish`, and lost.

**Cause.** `check` read only the leader's users. The consent, and the wait for the members, applied only if the mirror's own login had `root`, and only to that login.

**Fix.** Nothing can change a delayed member's users, so the fix is a refusal.

- `check` and `finish` read each follower's own users and roles. One that passes the block there is named with that member, and needs `unblocked-users`, like any other that MongoDB cannot stop.
- With any login, a member that is delayed, lags or cannot be asked needs `unchecked-members`.
- On a follower, the wait covers anybody's `$merge` or `$out`, since that member may have lagged when it began.

**What the consent still covers.** After `unchecked-members`, the mirror does not know the users of a member that it cannot ask. Nor does it know of a `root` that was both granted and revoked within the delay, which that member has yet to replay.
The leader's oplog has both, but each finish would have to scan the whole delay, so that was not built.

**Cost.** A login without `root` now needs the consent while a member is down or delayed. Each check has one more read on each follower, and one for each user with a role of `admin`.

**Tests.** The first four in `mirrors/test_outdated_members.py`. The earlier expected failure gave both consents and still asked for error 371, which no mirror can bring about, so these replace it.
