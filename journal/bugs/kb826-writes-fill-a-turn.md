# KB826: the writes of a turn fill the member's disk

This bug is open. Independent, model-run checks found it, and [an earlier fix](kb825-a-turn-that-the-set-could-not-spare.md) narrowed it.

**How it shows.** A member with 442 MiB free began a turn on a collection of 300 MB, and every document was replaced once. The buffer left 94 MiB. The scan stopped at 43% with 15 MiB free,
and had not gone on a minute later. The collection had not grown, so the disk was large enough for it.

**Cause.** Apply may use the room that the turn still needs, and the old version of a replaced document is freed only by the replay, which comes last.

| Weighed at first | Why not |
|---|---|
| Stop applying while the turn's room is still free | The turn would end. But the other members of such a set are short of space too, and keep only 32 MiB of log. So this one would then need a copy, for which it has no room |
| Have the leader refuse the collection's writes | One member's reads would be bought with the whole set's writes, for hours |
| Copy another member in its place | The copy fits only if the member first destroys its own store |

**A fix that was undone.** It worked as follows. The first option is harmful only if they cannot. At its release a turn records the most that it will take: both copies' measured sizes, and the tables
and runs that it cannot free yet. Apply waits while the free space is under what is left of that, and 96 MiB. It does so only while every other voter serves, and would keep at least as much log as this
member could still have applied. So the wait never causes a copy that applying would have avoided. It ends too if the turn has no room left anyway, so that a drop can make some.

**What failed.** The log's next segment took the room of a turn that had only 80 MiB, so it is allowed for. With 130 MiB left by another program, which is less than the turn needs, the member still waits for space.

**Why it was undone.** A model-run test found three bugs in it. Twice, apply and the turn waited for each other ([KB1705](kb1705-drain-and-apply-waited-for-each-other.md),
[KB1708](kb1708-turn-and-replay-waited-for-each-other.md)), which could be mended. But a member that waits soon acknowledges nothing, even where its turn would have fitted. One death then stopped
the set's writes for 12 s ([KB1709](kb1709-a-waiting-member-is-no-spare.md)), which is worse than one member's lost reads.

**Test.** `tests/known/test_buffer_fills_a_turn.py`. It has a short log with 10 MiB free, and the default log with 20 MiB free. With the default log and 165 MiB free, which the undone fix had passed,
the member stayed aside in 6 of 8 runs and served again in 2. So that case can be neither a test nor an expected failure. To get the member back, add space, or empty it so that it copies another.

**Fixed in 0.7.0, with KB827, KB903, KB1745, KB1834 and KB1854.** There are no turns in place. A member without room [migrates in parts](../design/migrating-in-parts.md), serves throughout, and merges its buffer whenever that outgrows its room.
`tests/e2e/migrations/test_migration_in_parts.py` replaces documents until they are twice the room, copies a half-moved member, and keeps a snapshot session through a migration.
