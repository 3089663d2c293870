# KB6: in a bulk load the leader took its own full memtables for a stuck disk

**Found by** the project's own journal. An independent, model-run check found the cause.

**How it showed.** With one core and memtables of 256 MiB, the lead moved after about 30 s of `underway bench --load-only`.

**Cause.** The load outran the flushes. RocksDB slows writes to 16 MB/s behind three unflushed memtables, which did not suffice, and stops them
behind four for the rest of one flush. After 2 s of that the leader yielded.

**Fix.** Behind three memtables, each step of the store waits for its share of the time that the oldest has been waiting, and at most 1 s. So the next
memtable fills no faster than flushes end. In the same load the leader's apply then stood still for at most 0.2 s, in one term.

**Rejected.** Ignoring write stops in the health check: a hung disk under the store ends in one too.

**What remains.** RocksDB also stops writes at 80 tables in level 0. That stop is not paced.

**Test.** `StoreTest.StepsSlowDownBeforeFullMemtablesStopThem`.

**Cost.** One uncontended lock in each step. A flush always has work queued while steps wait. A leader whose flushes hang fills its last memtable more
slowly, so it yields up to three times later, and serves meanwhile.

## The rest: the stop at 80 tables

**Found by** the fix above, which left it open.

**How it showed.** In a test whose compactions all find no room, a write behind 85 tables had not ended after a minute. On a member that is the end
of apply, and so of the deletes and drops that would give the compactions room.

**Cause.** RocksDB holds writes until level 0 shrinks, whether or not a compaction can succeed.

**Fix.** If a compaction has been put off while writes are slowed, the store counts level 0 afresh from its present height, as it already did after
a restart. It looks every 5 s, and the usual limits return once level 0 is low.

**Kept on purpose.** While a compaction does run, 80 tables still hold writes until it ends. Without that, a member whose disk is too slow for its
load would let level 0 grow without a bound. Replacing RocksDB's slowing with the store's own was considered and not built: RocksDB also takes more
compaction threads by the same limits.

**Test.** `FullLevel0Test.WritesGoOnWhileCompactionsLackRoom`.

**Cost.** On a full disk, level 0 can pass 80 tables, and reads slow down with it.

## While a compaction runs

The stop at 80 tables was kept to bound level 0. But RocksDB's slowing already does that: from 40 tables on it cuts the rate by a fifth with each further one, down to 16 KiB a second. At that rate a
memtable of 256 MiB takes four hours to fill. So the stop only turned a crawl into a standstill, in which not even a delete, a drop or a job's barrier ended.

**Fix.** Level 0 slows writes, and never stops them.

**Test.** `SlowedWritesTest.StepsAndBarriersEndThoughNoCompactionDoes`. It replaces a test that a barrier waits at 100 tables, which `FullLevel0Test.ABarrierWaitsUntilWritesResume` now shows under a stop that it sets itself.

**Cost.** Barriers can add small tables past 80 while one compaction lasts. A member whose disk is too slow for its load still applies very little, as it must.
