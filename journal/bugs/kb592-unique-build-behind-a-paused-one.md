# KB592: a paused unique build and a dead member hold up later unique builds

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A unique build was paused in its verdict while one of three members was still merging, and another died. A unique index on a new collection then waited until the
first job was resumed, and nothing said why.

**Cause.** A unique build waits for a majority with every earlier unique index, so that some member that can take inserts survives any fault. The pause keeps that majority from forming.

**Fix, for empty collections.** A member has an index of an empty collection as soon as it applies the job's start, so to enforce it costs no member its fitness to lead.
The leader no longer waits if the collection is empty and was never migrated, the job is neither paused nor limited, and every member in reach has voted.
In a trial without the wait, 20,000 documents were then loaded, the leader was killed, and the dead member returned. Inserts into both collections resumed within 1.5 s, as they do with the wait.

**Fix, for the rest.** To go on without that majority could leave no member with every unique index, which used to hold inserts. A leader now [borrows](../design/borrowed-indexes.md) what it lacks.
So from set version 8 on, a build does not wait for the index of a paused job. Before that it waits, and its `note` names the job.

**Rejected.** To finish the paused job would let any application's `createIndexes` undo an operator's pause.

**Test.** `test_a_paused_unique_build_holds_up_no_other`. It replaces a test that required the wait.

**Cost.** If the collection was emptied only after the job began, a member that is away may have a build to finish when it returns. A leader may borrow an index for as long as the pause lasts.
