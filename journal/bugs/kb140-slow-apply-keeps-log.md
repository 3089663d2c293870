# KB140: a follower that applied slowly kept its log past the retention

**Found by** an independent, model-run check of the core.

**How it showed.** With `--log-retention-mb 1`, which allows 257 MiB, a follower whose flushes hung held all 325 MiB that the set wrote.

**Cause.** No entry is trimmed before it is applied, and a follower took entries for as long as its disk had room.

**Fix.** Within 96 MiB of the log's limit, and with over 160 MiB to apply, a follower ignores appends until it has applied some. It then falls behind as a
member with a slow log does, and copies a store if the leader trims what it needs. It takes entries all the same while it is unverified, while the
majority has applied no more than it has, or once the leader has committed nothing for 0.4 s. Writes are pushed back then, so the log stays bounded.

**What failed.** With only the last of those three exceptions, 8 of 10,000 simulated runs resumed writes too late or changed leader twice.

**Tests.** `test_a_follower_that_cannot_apply_keeps_its_log_within_the_retention` failed without the fix.
`Health.AFollowerWithAFullLogTakesEntriesOnlyWhileTheSetNeedsIt` covers the exceptions.

**Cost.** Such a follower no longer holds the newest entries. If the set then loses another member and needs it, leader reads wait until it has fetched them.
Writes waited for its apply before, too.
