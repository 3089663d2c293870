# KB826: the writes of a turn fill the member's disk

This bug is open. Independent, model-run checks found it, and [an earlier fix](kb825-a-turn-that-the-set-could-not-spare.md) narrowed it.

**How it shows.** A member with 442 MiB free began a turn on a collection of 300 MB, and every document was replaced once. The buffer left 94 MiB. The scan stopped at 43% with 15 MiB free,
and had not gone on a minute later. The collection had not grown, so the disk was large enough for it.

**Cause.** Apply may use the room that the turn still needs, and the old version of a replaced document is freed only by the replay, which comes last.

| Weighed, and not built | Why |
|---|---|
| Stop applying while the turn's room is still free | The turn would end. But the other members of such a set are short of space too, and keep only 32 MiB of log. So this one would then need a copy, for which it has no room |
| Have the leader refuse the collection's writes | One member's reads would be bought with the whole set's writes, for hours |
| Copy another member in its place | The copy fits only if the member first destroys its own store |

**Test.** `tests/known/test_full_turn.py`. To get the member back, add space, or empty it so that it copies another.
