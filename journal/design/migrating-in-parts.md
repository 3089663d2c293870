# Migrating with little room while every member serves

**State: designed, and not built.** Every figure here is arithmetic unless it says that it was measured.

## The problem

A member without room for two copies [steps aside](migration-room.md). At full size that was the rule: in six sets of six, with stores that filled 37 to 60% of their disks, members migrated in place.
So a set took three turns, two of five members served no reads, and the set needed 10 to 11 times its disks' limit. One member's buffer reached 11 million records, and two members filled their disks.

The old order and the new are unrelated. So the old copy can be freed in its own order only if what is freed can be read from somewhere else.

## Options

| | Option | Outcome |
|---|---|---|
| A | Turns in place, made faster | Three turns remain, so the set cannot get under three times one member's time |
| B | Move slices of the old order into the new copy, and write changes of moved documents straight to it | **It cannot ingest.** Every slice spans all new keys. Once the first is direct, the memtable and level 0 overlap every table of the second. RocksDB then needs a flush with writes stopped, and puts the tables in level 0. That is how [runs as tables](upkeep-beside-jobs.md#what-was-not-kept) failed |
| C | A prefix for each slice, so that nothing overlaps | Today's life of a target works unchanged. But the result is eight copies. Either every reader merges eight cursors for good, or a last merge follows, with a second frontier in the new order |
| D | Build the new ids and indexes first, switch, and move the documents afterwards | The old indexes are freed early. But nothing can be compared before the switch, an abort in the first minute costs a whole migration back, and it meets B's trouble |
| E | **As B, but the new copy stays in buffer mode to the end, and the buffer can be read** | **Chosen.** Only ingests write the new copy's prefix, so each slice takes a level of its own. It reuses the freeze, the merge with deletes that a catch-up has, and the drain by slices |

## The design

A *part* is a range of the old copy's document keys. The *frontier* F is the end of the last part that has moved, and the *mark* M is the end of the part under way.

| Old key | The document lives in | Apply writes |
|---|---|---|
| Below F | The new copy: its open buffer, then its frozen one, then its tables | The buffer and the locator. Nothing to the old documents |
| From F to M | The old copy | The old copy, the buffer and the locator's buffer |
| From M on | The old copy | The old copy only |

The old indexes and old ids are written and read as ever, until the switch. So plans, cursors and keys do not change, and `format()` stays the old one.

The *locator* is a target in the old order: old key to new cluster key. From format 1 to 2 it is the new table of ids. From format 2 it is an extra target of about 25 bytes a document, dropped at the switch.
A part's entries of it are one range, so it passes through merge and drain as a `Slice` does today, and is direct below F.

For each part:

1. Raise M, and pass a barrier.
2. Scan from F to M into runs.
3. Freeze the buffer, and pass a barrier. Merge the runs with the frozen buffer, **keeping its deletes**, and ingest the tables. They hold the part, and every change of earlier parts since the last freeze.
4. Check the part, at one durable snapshot. See below.
5. In one step, set F to M and drop the frozen buffer. Pass a barrier.
6. Free the old range below F, once no snapshot from before step 5 is open.

When F is past the last key, the new indexes are built in one more pass, from the new copy's columns, as `NextPass` does today. So their side buffers live for minutes, not hours.
The documents' buffer is then merged and drained in slices of the new order, and the member switches. A member with room has one part, and frees nothing before the switch: that is today's migration, and the same code.

An update in format 2 can move a document across F or M, and leave its new key as it is. So apply routes the two versions separately, each by its own old key: a delete where the old version lives, and then a put where the new one does.
That also allows a mark in a migration from format 2, which has none today.

### Invariants

1. At every snapshot a document lives in exactly one place, which its old key and that snapshot's F name.
2. F rises only in a step whose part was checked, and only after all its ingests have returned.
3. A range is freed only when an F above it is durable, and no open snapshot has a lower F. `DeleteFilesInRange` ignores snapshots, so this is the reclaimer's rule for prefixes, applied to a range.
4. Entries of the new copy whose old key is not below F mean nothing. They are of the part under way, and every reader leaves them out.
5. An ingested table holds only what the frozen buffer above it already shows, or entries of the fourth kind. So no ingest changes what the newest snapshot reads. Older snapshots must not see it, so these ingests take a sequence number (`snapshot_consistency`), unlike today's.

### The store's interface

`Layout` gains `std::optional<Frontier>`, with the key F, the key below which the old copy is freed, and the locator's prefix. M is `Target::skip_from`, which must now be stored, and rises only with the part.
The record is new, so it waits for set version 9. One class, `store/documents/moved_documents`, knows the three places. Nothing above the store learns of it.

| Reader | Below F it does this |
|---|---|
| `CollectionView::Fetch`, `FindById`, `FindStored`, and so apply's `ReadOld` | The locator, then the two buffers, then the tables. The side family needs filters and its own lookups for that. Overlays fold across the buffers as across levels |
| `ColdFetch` | The same, as resumable steps. It is one more step than format 2 has today |
| The cache of values | Keeps the old key until the switch, so nothing goes cold as F passes. Apply writes it under that key |
| `ScanDocuments`, in the old order | A cursor over the locator, which fetches in sorted windows, as a scan of format 2 by `_id` does |
| `DocumentSource` for a reader that needs no order: builds, aggregates, `validate`, `dbHash` | The new copy and its buffers, less invariant 4, and then the old copy from F on. It gives each row's old key: the `_id` from format 1, and the old cluster field's column from format 2 |
| `SplitPoints`, `StoredBytes`, the sweeper's live bytes | From the locator's sizes and the moved share |
| Backups, copies for members, archives' bases | Nothing: the tables and the layout travel together. The copy's marker says set version 9 |
| Salvage | Through `MovedDocuments` |

**A reader that forgets must fail, not read a freed range as empty.** So `Copy::documents().prefix` becomes private to that class and to apply, and `Snapshot::Scan`, `Snapshot::Get` and `DocumentSource` assert that a range of a live copy's documents does not reach below F.
About 25 files name that prefix or scan documents today, and the compiler will list them. [KB824](../bugs/kb824-verdict-on-a-released-index.md) was such a reader.

A build over a moving collection checkpoints old keys, and the new copy is not in their order. So a build holds F still, and scans the moved documents as one more range, in new keys. A migration already waits for builds.

### Checking a part

The old range is read from its columns, as today. The new side cannot be read by range, and reading the whole new copy for each part would be quadratic. Three sums settle it, all from columns and all at one durable snapshot:

- the old documents from F to M;
- the tables that this part ingested, with the open buffer above them, restricted to old keys from F to M;
- the locator from F to M, against the new keys of those documents.

The part's tables are known by name, and the durable snapshot links them at their ingest, so a compaction cannot mix them with others. The changes of earlier parts in those tables have no second copy to be compared with.
The merge counts the frozen buffer's records and sums their checksums, and the check compares that with the same tables. The last pass compares the count and bytes with the collection's totals.

If the sums differ, F stays. The part's entries must go, or invariant 4 would bring them to life later. So the retry's merge reads the failed tables as one more input, beneath the runs, and writes a delete for each key of this part that nothing replaces. Damage below F is damage to the store, as in any table.

### Crashes

| After | The store has | The job |
|---|---|---|
| 1, unflushed | The old M | Raises it again. No checkpoint names a key past a durable M |
| 2, or within 3 | Runs, and perhaps ingested tables | Resumes as today, by its checkpoint and witness. The witness must be an entry of the part, since other keys of the table may be there already |
| 4 | The durable snapshot, with its sums | Resumes the check |
| 5, unflushed | The old F, the whole old range and the frozen buffer | Replay writes the old copy again. The check's note says that it passed, so it repeats step 5 |
| 5, durable | The new F | Frees the range again, which is harmless |

A member that is down past the log's retention gets a copy with another member's F and checkpoint, and goes on from those.

### Abort, and the way back

Before the first range is freed, F may not simply fall, since changes below it are only in the new copy. So from the first step 5 an abort **finishes and then migrates back**, as a turn in place does today, but serving throughout.
Undoing by parts would need the moved documents in the old order, which is a sort of its own and a second kind of frontier. It would save at most half, and is left out. Before the first step 5, an abort drops the new copy at once.

A pause stops between any two rounds. The buffer then grows with the documents that are written, in place of the old copy's upper levels. If it takes half of the room, a paused job still runs step 3 with no runs, and compactions drop the old versions.
So the room that writes need is bounded as without a job, which ends KB826. A drop of the collection drops all of its prefixes.

A majority always keeps every document in a checked form, since each part is checked before it is freed. A fault in the code would reach all members at once, and the check is what stands against that.

### A migration that 0.6.1 left half done

| Its state | What happens |
|---|---|
| Beside the old copy | It is a migration of one part with F at the start, and goes on. If the room runs out, it begins again in parts |
| Deferring, and nothing released | The new copy is dropped, and the buffer is replayed into the old copy |
| Released | It must end in the old way: the old tables' links, the runs and the buffer are the only copy |

So `OldTables`, the comparison with a sum, and the replay stay for as long as such a store must open, about 500 lines. They run at startup, before the member serves, and need no turns.
The turns, the waits for sessions, the deferral in apply, `Release` and the estimate of growth go, with KB827, KB903, KB1745, KB1834 and KB1854. The log after the stored position is applied once the old way has ended, so apply never meets a deferral.
While the set's version is 8, a member without room waits, and says so.

### Room, levels and 2 TB

A part needs its runs, about 0.35 of its stored size, and its new tables. The runs shrink as the tables grow, so the peak is about 1.1 parts. The last pass needs the new indexes and their runs.
The number of parts follows the room, and is decided again before each. With a quarter of the store free, five or six parts fit, and levels 6 to 1 take them without a rewrite. With less room the picker merges the upper levels, which is cheap while they are few.

The picker counts all above the last level as waiting to replace what lies there, and would merge it. It must be told that these tables replace nothing: the hold leaves a moving copy's prefix alone unless a level is needed.
After the switch it merges range by range, as upkeep. **That is a third pass,** though traffic that rewrites the store would have caused it anyway. Until then a cold read of one firm's range opens six tables.

| Bytes moved, over the documents' stored size | Before the switch | With the later merge |
|---|--:|--:|
| Turns in place, measured | 4.4 | 4.4 |
| Parts: one read, runs out and in, one write | 2.7 | 4.7 |
| Parts, with large firms cut into their own tables | 2.7 | 2.7 and twice the small firms' share |

From format 1 a firm's documents of different parts do not overlap. So the merge ends a table at both ends of any firm that has 16 MiB in the part, and those tables reach the last level at once.

At 2 TB a part has 350 GB. That is 4,600 runs of 75 MB, or 1,400 with 2 GiB of job memory. So the number of passes stays the same only with that memory, or with one run for all workers of a round.
A checkpoint lists one part's segments, and not the whole collection's. With 600 MB/s to spare each way, the reads and then the writes take 2.2 TB / 600 MB/s each, or two hours. With one spare core the 3 core-hours bind instead.

## Streams

The prototype wrote the 64 largest firms straight into final tables, and took a capped migration from 361 s to 286. It did not resume. They fit this design as follows, and **come after it**, since both change the merge and the witness.

- A stream lives within one part, and is ingested before that part's merge, which keeps deletes anyway. So streams add no new rule to the merge, and their tables are the large firms' tables above.
- A checkpoint names each stream's file, synced length and last key. A second small file gets the length of each block.
- After a crash a stream is not reopened. It is cut at its synced length, read once to make its index, filter and columns, and finished as a table. New streams begin beside it. That costs a crash at most 64 tables' reading, and puts nothing in the runs.
- A damaged stream gives its firm's documents back to the scan: the part is scanned again for that firm alone.
- They need documents in ascending order, so one reader, or streams for each worker's range. They are only for a disk that is the limit, and only from format 1.

## The order of building

Each step can land alone, and the first three change no behaviour.

1. Put every read of a copy's documents behind `MovedDocuments`, with no frontier yet, and add the assertions.
2. Route the two versions of a document separately, and allow a mark from format 2.
3. Build a migration's indexes in a pass of their own, when room is short.
4. The frontier in the layout, readable buffers and the locator. Test it in the store alone: a model of the documents, random writes, F moved by hand, and every reader compared at old and new snapshots.
5. Freeing a range, in the reclaimer. Compactions drop keys below the durable frontier from level 0 and from the table that spans it.
6. The loop over parts, the check and the planner. Run the tests of power cuts at every write with three parts.
7. Compare it with turns in place under traffic. If it wins, delete the turns.
