# Checking the first changes of 0.7.0

A model that wrote none of the code read the changes from release 0.6.1 (`637b8259`) to `f06689e1` against the promises, and tried them on real members.
They shared five cores of a machine whose load was 70 to 180, so nothing here measures speed.

## Finds

| Id | What | Evidence | State |
|---|---|---|---|
| [KB1962](../bugs/kb1962-a-carried-buffer-held-half-a-document.md) | After a kill, a migration on a capped disk could succeed with a ready index that lacked entries. Queries then missed matches | Wrong answers in 3 of 3 runs. In two other runs the lost entry was an id, and the job started over | Fixed. The same script then passed 3 of 3 |
| [KB1960](../bugs/kb1960-dates-in-a-mixed-set.md) | During an upgrade, a frozen follower held up dated writes for 3 s, and one fast clock made dates an hour late | Reproduced once | Fixed, with a wait of 1 s left. The fix was only read |
| KB1961 | A member of 0.6.1 that copies an upgraded one takes runs that are stored as planes for damaged, and scans their documents again | Only read | Open. No index is wrong |

Reading the pipelined scan did not find KB1962. It runs only on a disk with a cap, which none of the records below had. A script that capped the disk met it in its first migration,
because the comparison of the copies counted one id too few. That comparison covers documents and ids, but no index.

Once, a member had no columns for 40,000 documents 90 s after a restart. The same data did not show it again, nor did any other collection, and the cause is unknown.

## Records

Five members ran under the load and faults of the earlier checks, and every recorded answer was compared with a model. From the third record on, invoices were large enough for overlays.
Only the last two had a Node.js client.

| Binary | Stress | Requests | Faults | Broken, all known |
|---|---|--:|--:|---|
| `058ef561` | Data beyond the cache, damage | 41,421 | 26 | A nearly full disk ended two snapshot reads |
| 0.6.1 to `058ef561` | A rolling upgrade, emptied members | 50,968 | 25 | Nothing |
| Overlays, just before `3d322583` | 19 turns in place, power cuts of all members | 35,932 | 37 | KB903, in three reads |
| `d75e4bf5` | Wrong clocks, hung disks, damage | 31,872 | 24 | KB443, once |
| `f06689e1` | The last change of code | 33,555 | 25 | KB443 once, and KB351 once, at a frozen leader |

## Trials that found nothing

| Change | Trial |
|---|---|
| Dates and expiry | The four scripts that broke 0.6.1. Over 40 ways to get a date, under a slow leader and beside a fast follower. The order of unacknowledged writes. 30 restores around freezes and leaps, of which 22 were exact and 8 refused |
| Cold reads | 670,000 direct reads with closed connections, time limits, migrations and 31 shutdowns, a part of them under ASan |
| Columns and the row buffer | About 70 collections of odd values and ids, with up to six builds each, in both formats. Six had the columns and a paused build of 0.6.1 |
| The upgrade | Directories, a backup and archives of 0.6.1 with paused jobs. An archiver of 0.6.1 that runs on into overlays |
| Moved firms | 3,745 queries gave the answers of a database that never had the firm. A whole mirror of the old set is refused |
| Overlays | The same updates on 0.6.1 gave the same bytes and the same 298,000 events, through builds, migrations, kills and copies. So did repeated field names and numeric paths, for bytes and counts. Four million overlays beside large statements, snapshots, drops and kills |
| Early reads by `_id` | 9,642 causal reads after every kind of write, through handovers. Only 246 were answered early |

The handshake that tells a pooled PyMongo connection `secondary` was only read. The driver chooses members by its monitors, and each request is judged by the true role, so it gives no stale answer.

## Older tests

The changes to older tests up to `05efd3ac` were read, and of deleted files at least the subjects. The three tests of freezes that were shortened or moved still fail on 0.6.1.
The rest are as strict as before, or went with their subject, except for these:

- Expiry no longer goes on beside a slow clock and a dead member. That is the price of [the new rule](../design/clock-rounds.md), and KB748 is wider for it.
- Two bounds on slow disks were raised with their constants: a flush is forced at 3 s of the disk in place of 1 s, and a merge may open runs for 5 s in place of 2 s. The age of checkpoints was not measured here.
- Nothing replaces the test that upkeep stays hurried while no flush ends.

## Not reached

The disk's queue was read only in part, and never timed. No trial had a real shortage of memory, tmpfs under cold reads, a table truncated under a read, salvage of overlays,
a way back with keys, shared marks, logins or TLS. Full disks beside held upkeep were met only in the records.
