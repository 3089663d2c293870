# Migrating in place, and by slices

**Problem.** In 0.5.2 a migration needed 1.5 times its collection free. It also drained, on one thread, all that was written during its merge: 100 s of 383 under cold writes.

## Little room

The old order and the new are unrelated. So the old copy can be freed in its own order, or the new one written in its own, but not both at once. In between, the documents exist only in runs.

| Option | Outcome |
|---|---|
| Move slices of the old order into the new copy, and keep serving from both | On paper. Each slice overlaps the whole new copy, so compactions rewrite it several times. Every read path must know the frontier, and one long cursor pins every freed slice |
| Step aside, stop applying, and sort | On paper. The log grows by every write, the member cannot see a pause or an abort, and with one other member down, writes stall on its lag |
| Step aside, and apply without reading, from the old keys that the log carries | On paper. Patches, mass deletes and long keys carry none, nor does anything after an abort. The leader would have to log differently, and an old disk would still need a second way |
| Step aside, and defer the writes by `_id` | **Chosen.** Both copies stand still, so they compare exactly. The log is unchanged, and the member goes on applying it. Each document written in the turn costs a lookup at the end |
| One roomy member migrates, and the others are emptied and copy it | On paper. It needs a roomy member, and gives up a whole copy of every collection at each turn |

Deferring stops both copies, so a migration that runs out of room beside the old copy goes on in place from its checkpoint. It begins again only if its runs hold references.

The old tables leave RocksDB as hard links. Deleting ranges inside it would not free level 0, which holds up to 2 GiB after a load.

**A wrong guess.** Refusing lookups by name and by `_id` seemed to keep every reader away from the empty copy. A unique verdict [found another way in](../bugs/kb824-verdict-on-a-released-index.md).

**Measured** with `tools/migration_room.py`, once each: three members on tmpfs, each with a quarter of its store and 2 GiB to spare, under 3,000 operations a second.

| Invoices | Machine | Seconds for the set | Least free, MiB | Failed requests |
|---|---|--:|--:|--:|
| 2 million, to format 2 and back | Busy | 103; 96 | 1,020; 1,577 | 0 |
| 8 million, to format 2 | Quiet | 28 | 2,547 | **1,431** |
| 8 million, to format 2 and back, after the fix below | Quiet | 28; 27 | 793; 3,738 | 0 |

Those requests were refused for lack of space, probably because the load had left gigabytes in level 0, all of which compactions claimed. Their claim is now at most 1 GiB and an eighth of the store.

## The drain

| Option | Outcome |
|---|---|
| Write straight to the new copy, and put the sorted tables beneath | On paper. RocksDB's `ingest_behind` needs the last level kept empty, and compactions would drop the tombstones that must hide those tables' entries |
| Merge the side buffer into tables, in passes | Builds do this, and so do migrations of under 256 MiB. Each changed document is written once more, and then compacted |
| Merge and drain a slice at a time | **Chosen** for large migrations. A slice's buffer is frozen only when its merge begins, and its writes go straight to the new copy after it |

With 3 million invoices and 20,000 writes a second on one member, the drains of the documents' slices took 20 to 60 ms each, where their merges took 1.4 to 3.7 s. With 2 million, 0.5.2 drained
for 16 s of 58. Both runs were on a busy machine. The same trace showed 4.3 s of warming the cache on one thread, which now uses all workers.

Five members at 120,000 operations a second migrated 3 million invoices in 41 and 32 s. The one run of 0.5.2 beside them took 142 s, but its host stole 14 of its 32 cores, so it gives no ratio.

### At 60,000 writes a second

Five members migrated 3 million invoices in 80 s. The followers scanned for 4 to 5 s and merged for 28 to 35, and the leader merged for 61. In a trace of a follower with 2 million, the steps between slices, which drain
and flush, took about 13 s of 39. So the goal of a tenth for catching up is missed. That member used only 3.1 to 3.5 of its 5 cores for most of its merge, and the job's workers a sixth of that. This would fit the scheduler's least share, but was not confirmed.

With 20,000 writes a second, members used 4.3 cores of 5, and the job's workers 35% of that. No function had over a tenth of the job's time. Merging references without the limit on a round's bytes, in slices twice as long,
brought a follower from 17 s to 15 and the leader from 20 to 21, in one run each. That is no clear gain. The first change stays since it is less code. The longer slices do not, since they lengthen the drains.

### The third write at 2 TB

On paper. A worker's run is at most its share of the job's memory, or about 75 MB, and at most what it scans between two checkpoints. One merge reads 2,048 runs, so past about 150 GB the runs are merged twice.
More memory alone does not end that: at 300 MB/s, 2 TB take over 2,000 rounds, each with a run for every worker. It needs one run for all workers of a round, and checkpoints that do not list every segment again. Neither is built.

## Format 2 in the order of `_id`

A long scan now sorts a window of up to 32 MiB of ids by their documents' keys, and reads those on eight threads. One million invoices were read with `--cache-mb 64`, while their tables were dropped from
the kernel's cache four times a second. On a busy machine that took 74 and 100 s in 0.5.2, and 21 and 27 s after. The reads fell only from 354,000 to 304,000, so most of the gain is from their overlap.
