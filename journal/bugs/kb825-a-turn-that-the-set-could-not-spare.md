# KB825, KB827, KB850 and KB901: a member stayed aside when the set could not spare it

**Found by** independent, model-run checks of [migrations in place](../design/migration-room.md). A new test then found that a member which a force had left out in a paused turn never joined again.

**Cause.** A turn looked at the set only when it began. After that it waited for whatever came: a snapshot that no read could use, a rate limit, or a pause that no leader was left to lift.

**Fix.** One rule, in `src/job/migration/step_aside.h`: a member is aside only while the set can spare it, or until it can return.

| Before the old copy is released | After |
|---|---|
| No turn begins unless the leader has a successor, by priority and by unique indexes. The member drops its pins, and serves again while it waits for a long reader or a missing member | Without a leader to follow, it ignores the pause and the rate limit |

| Not chosen, on paper | Why |
|---|---|
| Let a member with priority 0 lead in that case | Its operator said never, and drivers cannot see a hidden one |
| Give a copy of the runs and the remaining old tables | The donor must stand still meanwhile, or the copy would keep the files that it has to free. Both must then finish, so the collection comes back later than if the donor had just gone on |

**What remains.** With the leader dead and the third member in need of a copy, the documents exist only in one member's runs. Nothing can serve them before the merge ends.

## KB826: deferred writes needed their room twice

Their buffer is freed by whole tables beneath level 0, and the documents that they replace by compactions, and nothing hurried either. On a nearly full disk the sweeper now takes
every table down in small pieces during a replay, and the turn may use half of the room that new entries leave. That alone failed the test: one table of 64 MiB was
larger than the room, so buffers now get small tables. Writes that fill the disk outright still make the member wait.
