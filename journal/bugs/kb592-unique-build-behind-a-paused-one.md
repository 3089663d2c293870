# KB592: a paused unique build and a dead member hold up later unique builds

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A unique build was paused in its verdict while one of three members was still merging, and another died. A unique index on a new collection then waited until the
first job was resumed, and nothing said why.

**Cause.** A unique build waits for a majority with every earlier unique index, so that some member that can take inserts survives any fault. The pause keeps that majority from forming.

**Fix, for empty collections.** A member has an index of an empty collection as soon as it applies the job's start, so to enforce it costs no member its fitness to lead.
The leader no longer waits if the collection is empty and was never migrated, the job is neither paused nor limited, and every member in reach has voted.
In a trial without the wait, 20,000 documents were then loaded, the leader was killed, and the dead member returned. Inserts into both collections resumed within 1.5 s, as they do with the wait.

**Still open.** A collection with documents waits as before. On the leader, the job's `note` names the paused jobs that a member in reach lacks. At first it also named those that
every member had finished. Two ways to end that wait were weighed, and each breaks another promise.
To go on without that majority could leave no member with every unique index, which holds inserts. To finish the paused job would let any application's `createIndexes` undo an operator's pause.

**Test.** `test_a_unique_build_names_the_paused_one_that_it_waits_for` covers the note and the new collection. The known test `test_a_paused_unique_build_holds_up_no_other` shows the wait.

**Cost.** If the collection was emptied only after the job began, a member that is away may have a build to finish when it returns, before it can take over for good.

**Tried again, and undone.** Once a leader could [borrow an index](../design/borrowed-indexes.md), a build went on without the index of a paused job. That caused [KB1550](kb1550-no-member-had-every-unique-index.md).

**Why every fix breaks a promise.** In the test, the leader and the dead member have the paused index, and the slow member lacks it. For the later index to commit now, the leader and the slow member must hold it.

- If the slow member first gets the paused index, by building or by copying, a client has undone an operator's pause.
- If it does not, only the leader has both. The dead member may return with its old disk, the later job may be paused in turn, and the leader's disk may be replaced. The emptied member copies one store, so one
  index is then on a single member of a healthy set, whose crash stops inserts. Each step is a permitted control or a fault of one member. That is KB1550.

Only merging the indexes of two donors' stores would escape this. They stand at different positions, so that is a build again, which the pause forbids.
