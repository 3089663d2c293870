# What grew faster than the data

On `e9a9470`, ten times the documents took 11.9x as long to index under traffic, and 14x for a unique index, against 8.6x in processor time without
traffic (one member of 8 threads: 5.6 and 48 s; for a migration 29 and 264 s). [docs/scale.md](../docs/scale.md) has the method and the current figures. Times here are until the index is live, on five machines.

| Commit | Cores | Build, s: 5 million | 50 million | Unique, s: 5 million | 50 million | Verdict at 50 million, s |
|---|--:|---|---|---|---|---|
| `e9a9470` | 2 | 7.7 | 92 | 11 | 154 | 42 |
| 0.2.0, 20,000 operations a second | 4 | 2.8; 3.0; 2.9 | 23 | 4.4; 4.4; 4.5 | 40 | 6.7 |
| 0.2.0 | 4 | 2.7 | 22 | 4.8 | 51 | 9.3 |
| `42c6bdf`: a faster scan, and the short verdict | 4 | 1.7 | 18, by the members' logs | 1.7 | 32, likewise | Under 0.5 |
| `ef0243d`: false disk limits | 2 | 16 | Over 135 | 13 | About 200, after a restart | 7.1 |
| Those fixed, before `ae816e1` | 2 | 6.5; 9.5; 8.0 | 89; 68 | 5.8; 12; 11 | 95; 85 | |

The migration of 0.2.0 on 4 cores took 77 and 1,082 s, or 14x. On `42c6bdf` the same machines took 25 to 31 s for a follower's 5 million,
where 0.2.0 had taken 18 to 28, and about 270 s for the first two followers' 50 million. The hosts' speed moves a single run by half.

## The verdict read the whole index (`e5f812e`)

The search for duplicates was linear, but it ran alone on the leader after all other work, and took a sixth of a unique build.

| Option | |
|---|---|
| Read the table files directly, as the scan does | Not built. It saves a third at best |
| Keep the merge's suspects in the checkpoint, and have apply record each later key | Not built. The record has no bound while a member waits for votes, and costs every write |
| Let any complete member search | Not built. It spreads the cost without lowering it |
| Mark each merged table in which no key repeats, and pass over those | Chosen |

The mark is a property of the file, so there is no new state to keep right through a crash, a failover or a copy. Whatever was
written since the merge lies in other tables or in memory, and is looked up. A compaction removes the mark, and its output is read in full.
The cost follows the writes during the merge and the drain, so it still grows with the data: on a starved leader of 2 cores it is 3 to 11 s.

A job with a limit still reads every entry. Its verdict then lasts as its other phases do, and the fault tests rely on that to strike in it.

Three planted bugs each failed `DuplicatesTest`: leaving out the tables' first keys, leaving out the look-up, and marking every table.

## A build set off compactions (`77526b8`, `ae816e1`)

One member had written 13 GB in compactions three minutes after a load of 5 GB. Its manifest showed three causes.

| Cause | Evidence | Fix |
|---|---|---|
| While a compaction held the oldest small tables, every merge of small tables failed. A build's barriers then left twelve, which set off the next compaction | 2 MB of level 0 rewrote 2 GB | A failed merge drops its oldest table |
| A nearly empty flush ended the pile of small tables | 63 MB in twelve tables rewrote 1 GB | A pile may always reach a 64th of the level below |
| RocksDB 7.8 rewrites a table once more if nothing lies beneath it, only to clear its sequence numbers | Each 129 MB table was compacted alone into its own level | None found. It nearly doubles the first two |

A build of 5 million ends in one round and makes few barriers, so only the larger size paid. The two fixes did not move the time on
2 cores beyond the noise. They show in the bytes: with them, 18 of 20 later builds on a member there wrote little but their runs and index.

A bulk load also leaves up to eleven full tables in level 0, and the first build's barriers bring on their compaction. That is not fixed, and it makes
the first build after a load the slowest.

## A processor quota looked like a capped disk

With the first version of [disk limits](job-pacing.md), all five members limited their jobs to 12 to 80 MB/s on disks that read 1.1 GB/s.
A thread that slept for 2 ms overslept by 12 to 22 ms on a beat of 100 ms, and reads stalled at the same instants: the host was
stopping the whole machine. `234ef24` discounts such pauses, and no limit appeared in two further builds.

## Wrong guesses

- **Extra merge passes.** There were none: 50 million documents make a few hundred runs.
- **Waiting for the disk.** A migration's workers were in disk waits in a few percent of samples, at both sizes.
- **The side buffer.** Its drain took under a second in every build, and 2 to 6 s of a migration's 230 to 440.

## For 2 TB

`tables_bench` showed that each flush, ingest and listing of tables holds RocksDB's lock, and so apply, for a time that grows with the number of
tables. [Capacity](../docs/capacity.md#many-tables) has the figures. Tables now double in size at each level (`4d6bd76`). In `storage_bench`, with
6 million invoices, that changed the bytes written for each write from 2,254, 2,923 and 2,363 to 2,141, 3,530 and 1,961: 1% more in all.
Debian builds RocksDB with its assertions on, and its checks of each new list of tables are part of that time.

Whole filters had been chosen by the size of the cache alone. At 1.2 billion documents they take 1.5 GB, and each miss would have loaded half a
megabyte or more. A family now goes back to partitioned filters once its own would fill a quarter of the block cache (`fbb1c85`).
