# The independent check of 0.6.0

This check was model-run, by a model that wrote none of the product. [The earlier checks](independent-check.md) explain the method. Every run used the unchanged release
binary, as separate processes on four to eight cores of one busy machine.

## The final source

These runs are of `b0e12d31`.

| Third load | Seconds | Requests | Faults | Builds; migrations | Turns in place | Events in each stream | Restores | Mirrors | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 5 members | 720 | 281,534 | 126 | 83; 52 | 0 | 713,732 | 32 | 104 | 0 |
| 3, little room | 480 | 316,013 | 84 | 23; 27 | 52 | 742,922 | 24 | 0 | 0 |
| 7, 16 MiB of cache, 4 MiB of log | 480 | 95,896 | 70 | 61; 45 | 0 | 309,250 | 20 | 58 | 0 |
| 3, a collection of 330 MB | 480 | 96,876 | 84 | 50; 16 | 2 | 503,090 | 0 | 0 | 0 |
| 5, little room | 480 | 99,001 | 78 | 22; 17 | 11 | 485,784 | 21 | 0 | 0 |
| 5, a short record | 45 | 20,662 | 7 | 6; 10 | 0 | 48,539 | 2 | 6 | 0 |

All 16 violations that were then planted in the short record were caught. Eight more restores were refused as out of the archive's range, which P11 allows.
With little room, members give up their history, and both such runs left a gap in the archive, whose archiver was being killed.

**The fault suite passed its hour, at the first attempt on this source,** with five members, `--transfers` and seed 9202. It shared eight cores with the runs above and other work.

| Faults | Of those, on a leader | Writes | Transfers | Reads | Jobs | Events | Restores | Stores copied |
|---|---|---|---|---|---|---|---|---|
| 938 | 306 | 212,449 | 17,037 | 372,202 | 1,315 | 877,470 | 152 | 274 |

Under those faults 84,474 requests failed or timed out, 2 of 38 backups failed, and 5 streams were told that their history was gone. The suite's rules allow all three.

## The third load and its checker

Another model, which also wrote none of the product, built this load from the one that checked 0.5.2. It shares no code with the fault suite, and is not in the repository.
It has the faults of [the second load](#the-second-load-and-its-checker), and every member has its own disk, whose unsynced data a reboot drops. It also removes and adds members,
strikes members again while they recover, and waits with a fifth of its faults or more until a job is in a chosen phase.

| Promise | Clients | The record must show | Planted in the record, and caught |
|---|---|---|---|
| P1 | One writer for each firm's invoices. Three that contend for two collated `_id`s in every spelling, and resend until answered | Every acknowledged write is in the final state. The order of commits follows the clients' clock. Each token that was pushed is taken out once | A lost write; a lost token |
| P2 | Filters, hints, cursors and transactions during jobs. One writer patches documents of 80 KB, renames its collection, and plants the first array or null that an index has met | Each firm's part of an answer is a state that its writer asked for. A direct read is exactly the state of all firms at its `operationTime`. Text, collated and `distinct` queries match a model | A missing row, in each of the three |
| P3 | Leader, follower, session and snapshot reads | A leader read has all that was acknowledged. A session sees its writes and never goes back | A stale read; a session that goes back |
| P4 | Unique builds over standing and racing duplicates. `validate` and `dbHash` | No key has two holders, every index is valid, and members agree at one position | A duplicate |
| P5, P8 | Builds, replacements and migrations, which are paused and aborted at random | Progress does not fall, except after a reboot, a long absence or another disk. Jobs end. No fault of a minority stops writes for 6 s | Progress that falls |
| P6 | A client with no cluster time asks a random member about ten times a second | An answer has every write that was acknowledged before that member started | An answer from an empty store |
| P10 | One stream that the driver resumes, and one that keeps moving between members | Both give the same events. Each entry gives its writer's next state, with one event for each change | A missing event; a repeated one |
| P11 | An archiver that is killed at random. Restores aim at 1 to 2 ms after a write's reply or before its start | The restored state lies within the clients' bounds, to 1 ms. Its unfinished jobs end, and its indexes are then valid | A restore that is 0.1 s early; one that is late |
| P12 | Mirrors of a database or a firm to a second set and back, under writes, jobs, `$out`s and renames. `run`, `finish` and the second set's leader are killed | Equal bytes and indexes, every acknowledged write once, and no write on the old side afterwards | A lost write; a doubled one |

These runs came before the last fixes, and none found a violation. The builds and migrations are those of the invoices. Turns in place count each member's.

| Third load | Source | Seconds | Requests | Faults | Builds; migrations | Turns in place | Events in each stream | Restores | Mirrors |
|---|---|---|---|---|---|---|---|---|---|
| 5 members | `88be2b1a` | 70 | 20,361 | 9 | 9; 7 | | 95,485 | 3 | 14 |
| 3, little room | `88be2b1a` | 420 | 163,265 | 68 | 18; 20 | 44 | 729,298 | 21 | |
| 3 | `88be2b1a` | 150 | 84,583 | 27 | 25; 32 | | 195,625 | | |
| 5 | `a139f60b` | 300 | 135,303 | 50 | 49; 36 | 1 | 343,575 | 15 | 50 |
| 3, a collection of 330 MB | `a139f60b` | 420 | 99,610 | 58 | 42; 13 | 6 | 505,860 | | |
| 3, little room, 16 MiB of cache | `a139f60b` | 420 | 129,178 | 71 | 22; 32 | 76 | 420,621 | 25 | |
| The same | `97c69cd2` | 420 | 103,475 | 65 | 15; 59 | 10 | 298,646 | 22 | |
| 7, 4 MiB of log | `97c69cd2` | 420 | 82,894 | 59 | 56; 32 | 1 | 266,394 | 20 | 40 |

In the sixth run one client gave up, by a bug of the load. It kept resending, under the same `txnNumber`, a write that a full disk had refused, and rightly kept getting the first reply.
The seventh run repeats it with that mended, and the same seed. In the first two runs, five more restores were refused as out of the archive's range, which P11 allows.

On `97c69cd2`, 16,100 random wide `$or`s in `$expr`, over values of 13 kinds, selected the same documents as their branches did in a `$project`, with indexes and without.

The fault suite passed 45 minutes on `88be2b1a`, with five members, `--transfers` and seed 9201. It had 1,095 faults, 195,927 writes, 337,705 reads, 1,047 jobs, 811,848 events and 119 restores.

## The hour that was cut off

These runs are of `88be2b1a`, which was then taken for the final source.

| Second load | Seconds | Requests | Faults | Builds; migrations | Events in each stream | Restores | Mirrors | Violations |
|---|---|---|---|---|---|---|---|---|
| 5 members, own disks | 720 | 176,593 | 119 | 70; 11 | 237,589 | 27 | 86 | 0 |

**The first attempt at the hour ended after 7 minutes and 87 faults, by a bug of the suite.** To strike a copy's donor, it read the donor's address from the receiver's log, and matched the
status note "copying the store of another member" instead. The checker reported only that the run was unfinished. The pattern now matches only the line that names the donor, and the hour began again with the same seed.
**That second attempt was cut off with its machine, and has no verdict.** The second load's scripts were lost with it.

## The second load and its checker

It grew from the load that checked 0.5.2, shares no code with the fault suite, and is not in the repository. Clients record each request, its reply and both times.
Faults come every few seconds: kills, SIGTERM, pauses, isolation, splits, one-way cuts, step-downs, long absences, wiped and old disks, and kills and reboots of one member or all.
Partitions drop packets in a network namespace. Where a table says *own disks*, each member has an ext4 file system on a loop device, which a reboot shuts down without
a flush. That drops unsynced data, as a control with one synced and one unsynced file showed.

| Promise | Clients | The record must show | Planted in the record, and caught |
|---|---|---|---|
| P1 | One writer for each firm's invoices. Bursts of 20 contending single writes on a multiplexed connection, resent until answered, and sometimes after that | Every acknowledged write is in the final state. A counter's replies are 1 to N, in the order of the clients' clock. A repeat gets its first reply | A lost write; a doubled increment |
| P2 | Filters, hints, cursors, totals, and text and collated queries, during builds and migrations. Transfers between 12 accounts | Each firm's part of an answer is a state that its writer asked for. Balances add up on any member, and match the receipts | A missing row; half a transfer |
| P3 | Leader, `linearizable`, follower, session and snapshot reads | A leader read has all that was acknowledged. A session sees its writes and never goes back | A stale read; a session that goes back |
| P4 | Unique builds over standing and racing duplicates. Claims of five unique keys. `validate` and `dbHash` | No key has two holders, every index is valid, and members agree at one position | A duplicate |
| P5, P8 | Builds, replacements and migrations, which are paused and aborted at random | Progress does not fall, except after a reboot or a new store. Jobs end. No fault of a minority stops writes for 6 s | Progress that falls |
| P6 | A client with no cluster time asks every member several times a second | An answer has every write that was acknowledged before that member started | An answer from an empty store |
| P10 | One stream that the driver resumes, and one that keeps moving between members | Both give the same events, which rebuild every state of every writer and the final collections | A missing event; a repeated one |
| P11 | An archiver that is killed at random. Restores aim at 1 to 2 ms after a write's reply or before its start, mostly around faults | The restored state lies within the clients' bounds, to 1 ms, and holds whole transactions | A restore that is 0.5 s early; one that is late |
| P12 | Mirrors of a database or a firm to a second set and back, under writes. `run` and `finish` are killed, and the target's leader is paused or steps down | Equal bytes, every acknowledged write once, and no write on the old side afterwards | A lost increment |

P7 is the condition that the faults keep: at most a minority of disks are stale at once. There is no P9.

## Before the last changes

None of these found a violation. They ran on `b56417d9`, except the last two of the second table, which ran on `c29d0ad1` and `7f832864`.

| Fault suite | Minutes | Faults | Writes | Reads | Jobs | Events | Restores |
|---|---|---|---|---|---|---|---|
| 5 members, `--transfers`, seed 9101 | 14 | 318 | 91,822 | 133,017 | 395 | 360,208 | 36 |
| 3, `--unaimed --sheets --transfers --overloads`, 9102 | 10 | 78 | 53,651 | 42,798 | 138 | 69,263 | 16 |
| 7, 9103 | 12 | 349 | 68,726 | 135,279 | 307 | 276,863 | 31 |
| 5, `--unaimed --churn migrations`, 9104 | 7 | 121 | 424 mass writes | 6,804 queries | 11 | | |
| 6, `--unaimed --short-builds`, 9105 | 7 | 221 | 14,045 | 92,313 | 27 | 61,889 | 18 |
| 5, upgraded from 0.5.2, 9106 | 8 | 242 | 62,893 | 98,808 | 183 | | |

| Second load | Seconds | Requests | Faults | Builds; migrations | Turns in place | Events in each stream | Restores | Mirrors |
|---|---|---|---|---|---|---|---|---|
| 5 members | 70 | 22,981 | 14 | 8; 1 | | 32,652 | 4 | 12 |
| 3, disks that fill | 420 | 109,158 | 69 | 14; 10 | 5 | 163,847 | 21 | 23 |
| 5, 16 MiB of cache, 8 MiB of log | 420 | 100,581 | 68 | 34; 10 | | 131,375 | 14 | 34 |
| 3, a collection of 300 MB | 400 | 85,320 | 52 | 66; 4 | | 115,849 | | |
| 5, disks that fill | 480 | 148,852 | 37 | 0; 20 | 64 | 234,297 | 24 | |
| 3, own disks that fill, 30 reboots | 330 | 97,736 | 45 | 0; 15 | 28 | 165,073 | 19 | |
| 3, own disks, 55 reboots, 40 of them of all | 420 | 102,146 | 85 | 35; 9 | | 151,212 | 19 | 47 |
| 7, own disks, 2 MiB of log | 540 | 176,550 | 83 | 61; 9 | | 244,322 | 25 | 75 |
| 5, own disks | 720 | 191,868 | 105 | 71; 12 | | 270,794 | 25 | 83 |

A third script ran 150 mirrors between sets of one, under about 24,000 random writes, drops, renames, `$out`s and changes of indexes and options, and killed `run` at random.
Documents and indexes always agreed. Options differed in two harmless ways: the storage format is not copied, and once the target spelled out the default `validationLevel`
and `validationAction`. With one member, the script could not meet the late leader whose missing index `88be2b1a` mends.

## The batch that differed from its model

`test_build_crashes.py` once ended with a collection that differed from its model. That was put down to [KB351](../bugs/kb351-pymongo-skips-part-of-a-bulk-write.md), without proof.

The test's traffic ran again under 280 kills of the leader or of all members. A listener recorded the statements that the driver sent, half of the clients incremented so that a doubled write would show, and each
batch was read back. Of 8,019 batches, PyMongo reported success for 3 that it had sent only in part. Every statement of a successful batch that was sent took effect once, and none that was not sent did.
So KB351 does give that failure. The first failure left no such record, so its cause remains an inference.

The guard of `9fe93f51` caught all three, but was less strict than the test before it. It sent a batch again whenever the counts were short, which would also have hidden a server that skipped a statement.
`7adae3e3` sends the same commands in one call for each kind, repeats none that was acknowledged, and asserts the counts.

## Not covered

Wrong clocks, authentication and TLS, drivers other than PyMongo, MongoDB as a mirror's end, damaged files, `member force`, separate machines, and collections of over 330 MB.
