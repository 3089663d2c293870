# The independent check

The fault suite (`tests/faults`) was written from the promises, by a model that wrote none of the
product. It uses only PyMongo and the command line. `tests/README.md` lists its rules. The latest
record is that of [release 0.4.1](#the-final-source-of-041). That of [0.3.0](#release-030) lists the promises, and says what the earlier runs could
not have seen. The first runs are of 0.1.0.

## How to check an answer without trusting the server

Replaying the writes in `operationTime` order would be simplest, but a member that misplaces a
snapshot would then define the truth. A general linearizability search does not scale to filters
over thousands of documents. So the workload makes the order knowable from outside:

- Each *book* of invoices has one writer, which retries until it has an answer. Its states form one
  sequence, and an answer is matched to them by a running hash for each filter.
- *Lists* take contended appends, some never answered. A list's last value is its order.

Contents and the client's clock then bound the state that each read may show. `operationTime` is
checked last, against those bounds. The price is that only lists and unique keys are contended:
`tests/e2e/test_writes.py` covers other races between writers.

Random faults seldom hit a drain or a verdict. A sweep instead slows each job while a member is in a
phase that some fault has not hit, and strikes where most such pairs remain. Six collections run a
job each, so one fault hits several. All 208 pairs take about 80 faults and two minutes.

## Five machines

Five members, each on a virtual machine with two cores, and a sixth machine for the clients. The
suite's workload ran on six collections of 6,000 documents. `underway bench` added 3,000 operations a
second on 100,000 more, a third of them writes, and checked its own answers. A power loss dropped
unsynced writes and shared memory. Faults followed a timetable and were not aimed at phases.

| | First | Second | Final |
|---|---|---|---|
| Commit | 264c66c | 71c8855 | 8c2bd3c |
| Settings | Defaults | 16 MiB of log; 1-4 ms of delay, 0.2% loss, 3,000 disk operations a second | Defaults |
| Minutes | 7 | 9 | 7 |
| Power loss of all five; of a minority | 7; 4 | 9; 3 | 7; 3 |
| Partitions, of which one-way | 7, 2 | 3, 1 | 6, 2 |
| Pauses | 4 | 2 | 3 |
| Wipes; restored backups; stores copied | 2; 2; 0 | 2; 2; 10 | 2; 2; 0 |
| Writes; reads checked by the suite | 76,037; 92,903 | 108,978; 97,906 | 95,475; 124,286 |
| Answers checked by `bench` | 1,208,678 | 1,567,090 | 1,209,002 |
| Builds; migrations, ended or aborted | 106; 84 | 141; 97 | 84; 80 |
| Answers from a new index | 2,710 | 2,553 | 3,459 |
| **Violations** | **0** | **0** | **0** |

Some power losses of all five came three or four seconds after two members had been wiped and
restored, one came during a partition, and one came four seconds after the restart from another.
Power losses hit scans, merges and verdicts, and the drain of a migration to format 1. None hit any
other drain; the crash tests cut power there.

**The power loss is real.** As a control, the members ran with `fsync` and `fdatasync` made to do
nothing. One power loss of all five then gave lost writes and over 10,000 wrong answers.

## One machine

The machine was shared, with a load average of up to 130 on 32 cores.

| Commit | Members | Run | Seconds | Faults | Writes | Reads | Jobs | Violations |
|---|---|---|---|---|---|---|---|---|
| 7d4e42d | 5 | | 533 | 295 | 66,881 | 72,303 | 226 | 0 |
| 71c8855 | 7 | | 649 | 430 | 74,415 | 96,297 | 212 | 0 |
| 71c8855 | 6 | 20,000 documents, 1 MiB for jobs | 871 | 140 | 127,369 | 150,658 | 103 | 0 |
| 6118684 | 5 | AddressSanitizer | 163 | 78 | 14,947 | 16,161 | 20 | 0 |
| 6118684 | 5 | ThreadSanitizer | 478 | 100 | 46,221 | 52,201 | 46 | 0 |
| 571b4f6 | 5 | Membership changes, here and below | 691 | 403 | 96,797 | 106,228 | 232 | 0 |
| 571b4f6 | 6 | 200 documents | 787 | 428 | 137,128 | 175,077 | 163 | 0 |
| 571b4f6 | 5 | 100,000 documents, unaimed | 884 | 400 | 96,876 | 84,134 | 171 | 19 refused migrations; see below |
| 8a4511f | 5 | Unaimed | 710 | 466 | 114,033 | 126,514 | 324 | 0 |
| f9dcdd5 | 7 | 4,000 documents, unaimed | 711 | 524 | 83,861 | 109,236 | 295 | 0 |
| f9dcdd5 | 5 | 100,000 documents, unaimed | 928 | 460 | 110,809 | 97,196 | 150 | 0 |
| 5427381 | 6 | | 519 | 384 | 62,733 | 80,585 | 181 | 0 |
| **8c2bd3c** | 5 | Final; every pair hit at least twice | 887 | 672 | 133,501 | 142,647 | 295 | 0 |

A fault of the whole set counts once for each member. Runs that failed through the suite's own faults
are not listed: slow aiming, an outage asked of a 1 GiB log, overlapping samples, and a rightful
refusal to migrate during the return from an aborted migration.

## Findings

No run lost a write or gave a wrong answer. These came from the runs' logs and stalls, and from
matching the bug catalogue against the tests:

| Finding | How | Outcome |
|---|---|---|
| A document that kills the builder would kill every member at each start, before a leader could take the abort | Catalogue row 31: its test killed one member once | Fixed, with a test |
| Several jobs' barriers each sealed a memtable, until RocksDB stopped writes | 186 such warnings in the first five-machine run | Fixed: barriers share a flush. None in the second |
| A new leader refused to start a migration while a member was down | An error that no fault explained | Fixed, with a test |
| A migration held behind a build kept the set's turns, and so held up every other migration | A long run that was slow to end | Fixed, with a test |
| Damage found by apply restarted the member for ever, without repair | A planted bug | Fixed: it stops, and says why |
| PyMongo refuses sessions on a connection that it opened while the member was catching up | The changed test below | Open; stated in `docs/compatibility.md` |

## A changed test

7840807 rewrote `test_a_session_never_reads_backward_across_a_restart`, which had hung under
AddressSanitizer. It is at least as strict: it asks sooner, requires the same answer, and allows
only two error codes. It no longer goes through a driver, which the fault suite does.

The hang was the driver's rule, but users meet it too, since every restart passes through that state.
In one run of 12 minutes, a client of the whole set got 82 such errors, and clients of single members
861. The checker had counted them among the failures that a fault explains.

## Release 0.2.0

A second model, which also wrote none of the product, listed the newer promises in `docs/guarantees.md` and extended the suite.

A book has one writer, so nothing could pass between the pieces of a large write. A *sheet* is 1,000 rows with five writers: an
`updateMany` of all of them, a batch of 1,000 statements, a document of 600 KB, single increments, and a row that comes and goes. Each
counts in a field of its own, so a read shows how many writes of each kind it holds, and the same rules judge it. Sheets use pipelined
and multiplexed connections. Floods of inserts check that what is refused is not stored.

**It can fail.** Four bugs were planted, and each gave wrong answers in a run of 40 seconds: withdrawn writes that take effect, scans
that ignore a layer, a layer that outlives later writes to documents, and a scan that passes its flushed mark.

### Five machines

Five members on virtual machines of one core, and a sixth machine for the clients. Six collections of 4,000 invoices and a sheet each;
`underway bench` offered 2,000 operations a second more. That saturated the leader. A power loss dropped unsynced writes and shared
memory. From ef5c80e to 4d74738 only the store's version mark changed. [One fix](#the-last-fix) came later.

| | First | Second | Third |
|---|---|---|---|
| Commit | ef5c80e | ef5c80e | 4d74738 |
| Settings | Defaults | 16 MiB of log; 1-4 ms of delay, 0.2% loss, 3,000 disk operations a second | Defaults |
| Minutes | 7 | 6 | 4 |
| Power loss of all five; of one | 9; 5 | 7; 3 | 5; 2 |
| Partitions, of which one-way; pauses | 6, 2; 3 | 4, 1; 2 | 4, 1; 1 |
| Wipes; restored backups; stores copied | 2; 2; 0 | 2; 2; 10 | 1; 1; 0 |
| Writes, of which large; reads | 56,390, 2,659; 66,569 | 36,071, 1,905; 38,668 | 24,117, 1,217; 32,068 |
| Inserts in floods; overload refusals | 254,905; 4 | 144,014; 8 | 95,468; 5 |
| Answers checked by `bench` | 761,385 | 648,472 | 418,685 |
| Builds; migrations, ended or aborted | 83; 54 | 67; 52 | 35; 35 |
| **Violations** | **0** | **0** | **0** |

Over the three runs, power losses hit every phase of every kind of job but the verdict of a build over a duplicate.

### One machine

Every run from ef5c80e to 4d74738. *Upgrade* means that members began on an older binary, and each restart might upgrade one.

| Commit | Members | Run | Faults | Writes | Reads | Jobs | Copies | Result |
|---|---|---|---|---|---|---|---|---|
| ef5c80e | 5 | Every pair hit | 245 | 88,161 | 88,118 | 205 | 53 | Passed |
| ef5c80e | 5 | Sheets; upgrade from 3a3cadd | 169 | 56,662 | 33,755 | 176 | 37 | Passed |
| ef5c80e | 6 | Sheets; upgrade from 0.1.0 | 102 | 32,926 | 23,835 | 84 | 22 | Passed |
| ef5c80e, altered | 7 | Sheets; every scan in stages | 97 | 32,580 | 23,902 | 80 | 28 | Passed |
| ada4990 | 5 | Every pair hit | 214 | 53,908 | 56,561 | 147 | 56 | Passed |
| ada4990 | 5 | Sheets; upgrade from 0.1.0 | 18 | 4,761 | 3,055 | 12 | 1 | **Failed**: 1 |
| ada4990, with the fix | 5 | The same | 80 | 28,376 | 17,662 | 65 | 15 | Passed |
| 4d74738 | 5 | Every pair hit | 303 | 74,075 | 79,346 | 186 | 74 | Passed |
| 4d74738 | 5 | Sheets; upgrade from 0.1.0 | 86 | 163,719 | 82,757 | 96 | 21 | **Failed**: 2, 3 |

No run lost a write or gave a wrong answer. The last was not repeated.

1. ada4990 raised the store's version, so a 0.1.0 member that copied an upgraded member's store stopped. 4d74738 fixes it.
2. The last 0.1.0 member was removed. The others, all upgraded, then logged pieces, and it stopped at the first when it was added
   again. It says why, and serves once it is upgraded. This was left open: the set does not refuse the
   addition.
3. The checker reported a job that went back past a checkpoint. The member's log shows that it had switched to a copied store, whose
   progress it rightly took, and was killed before the line by which the suite learns of copies. This blind spot of the suite is open.
   It needs a kill during a switch, which only longer runs make.

A scan goes in stages only past about a million documents, so the altered binary had one constant changed. Earlier trials passed under
ThreadSanitizer and AddressSanitizer. Two trials ended early by the suite's doing: a sweep with sheets was too slow, and is now refused,
and the shell that had started another hung up its paused member. `journal/runs/review.md` has what reading found.

### The last fix

The last change to `src/` is **f32ae98**: a parked write ends once its term is over. It had retried at shutdown until the stack ran out.
**This commit was not run on separate machines.** Two runs were made side by side on one busy machine, once each, with the suite unchanged:

```sh
tests/faults/run.py --dir A --members 5 --minutes 3 --seed 17271 --unaimed
tests/faults/run.py --dir B --members 5 --minutes 3 --seed 17272 --unaimed --sheets
```

| Run | Faults | SIGTERM; step-down, on a leader | Writes to books; to sheets | Leader reads; at any member | Copies | Result |
|---|---|---|---|---|---|---|
| A | 103 | 2; 6 | 24,850; 0 | 11,529; 19,122 | 12 | Passed |
| B | 30 | 1; 1 | 14,960; 20,211 | 8,886; 14,131 | 14 | Passed |

Faults were random, so not every pair was hit, and no member was upgraded. Nothing shows that a write was parked at a SIGTERM: the runs
test for regressions, and the fix itself was judged by reading. It does not wrongly say that nothing was written: `Execution::Finish` turns
"not primary" into an unknown outcome once the request has logged an effect, and a change of the catalog parks only before it is logged.
It loses no reply: the new branch calls `give_up` once and schedules no retry.

## Release 0.3.0

A third model, which also wrote none of the product, listed the promises again from the design, the README and `docs/`, and asked of
each whether the recorded histories could show it broken. It also read the changes to the server from 0.2.0 to **5d82b1b**, the release.

| Promise | How a history is judged | Added now |
|---|---|---|
| P1: nothing acknowledged is lost or reordered, whatever the write concern | Replies against the model; every member's last state | A quarter of the writes ask for `w: 1, j: false` |
| A retry runs once; a refusal changes nothing; a statement is atomic | Repeats, lists, sheets and floods | |
| P2: one snapshot, in a cursor too; a hint changes nothing | Each answer is matched to one state | |
| P3: leader reads and sessions | Lower bounds on that state | Follower reads over direct connections; `linearizable` |
| P4: an index holds exactly its entries | `validate`, and reads of parts of it | Totals through the whole index, on each member after each job |
| P4: a duplicate aborts everywhere | Each job's end on each member | Duplicates at random keys, made by insert or update; duplicates removed early; builds with no limit |
| P5: jobs resume from a checkpoint, and end | Phases and figures in `listJobs` | `docsRedone` against the last checkpoint that was seen |
| P6: a stale member does not answer | Answers against the writes before its start | A client with no cluster time, which asks at once |
| A backup is one snapshot with every earlier write | | It is restored, served and judged as leader reads |
| Members agree at a pinned position | | `dbHash` on each |
| Upgrades one at a time; an older joiner gets no vote | All of the above, under `--older` | The last older member is always removed and added again |

These are not judged from histories, and rest on the tests that `tests/README.md` names: a minority migrating at a time, a copy
continuing from its donor's progress, commit without a slow minority, damage and failed syncs, forced sets, a second founding, the
handover's notice, and everything in `docs/security.md` and the limits of `docs/compatibility.md`. Speeds are for the benchmarks.

### Blind spots of the suite

Each bug below was planted in a copy of the product. The first three show that earlier passes proved less than this page said.

| Planted | Before | Why | Now |
|---|---|---|---|
| An unverified member answers reads | **Passed** | On a direct connection PyMongo sends every read as `primaryPreferred`. Of 12,946 reads meant for followers, none was behind an earlier reply. With that mended it still passed, probably because a driver comes back late, and with a time that makes the member wait | 1, and then an answer with no time ended the run |
| Every restart begins the job again | **Passed**, unaimed | The figures stand still while work is redone, and few phases lasted two checkpoints | 50 violations |
| The verdict finds only the suite's own duplicate | Not run | That duplicate was always the index's last key | 3 |
| Some of one firm's entries are left out, by `validate` too | Not run | | 506 |
| A backup takes no barrier | No check | | 6 |
| `atPosition` is ignored | No check | | 3 |
| `linearizable` is ignored | No check | | 2 |

With `--sheets`, the sheets' readers always made true follower reads, as did clients of the whole set. No plant tested `w: 1`. The rule
for a duplicate that is removed early is shown to fail only on a doctored record.

The suite had learned of a copied store from a line in the member's log, which a kill can prevent. It now reads the store's generation,
whose rename is the switch. The window that it excuses is the same, and a store that is discarded or set aside is not excused. The model
that led the work read the change and found it as strict.

### Findings

| Finding | How | Outcome |
|---|---|---|
| An older member that was added to a fully upgraded set got a vote, and stopped | Seen again on 0.2.0, with seed 1832 | Fixed in 92a231e: it gets no vote |
| A deposed leader answered `dropIndexes` and `collMod` from its own catalog. PyMongo takes "no such collection" for success, so a drop that never happened was acknowledged | Reading; then shown in one try of four, by pausing the leader | Fixed in 0f568e7, for every command that changes the catalog |
| Running drivers never accept the leader of a set restored at the same addresses, since its `electionId` is lower | The discovery specification; then shown with PyMongo | Stated in `docs/operations.md` |
| With PyMongo, a direct connection cannot read from a member that has no leader | The blind spot above | Stated in `docs/compatibility.md` |
| The new writer of index tables ignored the rule that bounds a table's index under long keys | Reading two changes that crossed | Fixed in 43bfe70 |

### Against their own documentation

`journal/runs/review.md` has the earlier readings. This one took what they left, and the code written since.

| Read | Result |
|---|---|
| The specifications of write concern, of `find`, `getMore` and `killCursors`, and of connections across a step-down; 117 commands sent to both Underway and MongoDB 7.0.34 | 30 differed. Most are refusals by name or another code for a bad request. Those that an application can meet are now in `docs/compatibility.md`. The drivers' own test suites were not run |
| The log, the mark, copies, backups and the freeing of files, for their order of syncs, renames and links; `sync_file_range`, `readahead` and `preadv2` against their man pages | Nothing found. A `sync_file_range` that waits can use up a write error, and every caller passes it on |
| New uses of RocksDB: tables that we write ourselves, `table_filter` in the verdict, merges of level 0 beside a compaction, whole filters, paced reads and writes | Nothing found. The verdict relies on one thing that the headers do not promise: `table_filter` is asked about a table before any key past it is returned. The level iterator does so in the three versions of its source that were read. The rest was judged from 7.8's headers and from memory of its source |

### Runs on one machine

Every run but those with planted bugs. The suite grew as they were made; from the run of e5f812e on it had every rule above. The machine was
shared, with a load average of 20 to 40 on 32 cores. Runs are unaimed unless they say *sweep*.

| Commit | Members | Run | Seed | Faults | Writes | Reads | Jobs | Copies | Result |
|---|---|---|---|---|---|---|---|---|---|
| bb877c6 | 5 | Sheets | 1830 | 42 | 53,710 | 29,852 | 69 | 17 | Passed |
| bb877c6 | 5 | | 1831 | 92 | 17,990 | 23,089 | 74 | 12 | Passed |
| bb877c6 | 5 | Sweep | 1 | 92 | 19,129 | 22,359 | 34 | 28 | Passed |
| bb877c6 | 5 | Sheets; upgrade from 0.1.0 | 1832 | 101 | 40,961 | 28,612 | 97 | 39 | **Failed**: the older joiner |
| f4dd4d0 | 5 | The same | 1833 | 122 | 52,856 | 35,551 | 97 | 52 | Passed |
| 042fcdf | 5 | Sheets; upgrade from 0.2.0 | 1850 | 83 | 40,004 | 27,397 | 64 | 34 | Passed |
| 042fcdf | 5 | Sweep | 1 | 96 | 16,556 | 23,440 | 26 | 29 | Passed |
| e5f812e | 5 | 60,000 documents, 4 MiB for jobs | 1857 | 108 | 52,149 | 70,569 | 35 | 28 | Passed |
| abbab69 | 7 | Sheets | 1910 | 121 | 42,376 | 44,607 | 70 | 29 | Passed |
| 77526b8 | 6 | 20,000 documents | 1920 | 100 | 43,476 | 68,895 | 56 | 17 | Passed |
| 6b6eea9 | 5 | Sweep; from here, with compressed entries | 1 | 96 | 17,661 | 25,824 | 26 | 26 | Passed |
| fbb1c85 | 5 | ThreadSanitizer | 1935 | 84 | 21,544 | 33,334 | 43 | 16 | Passed |
| f4f3e6a | 5 | Sheets; upgrade from 0.1.0; whole filters | 1938 | 60 | 56,755 | 44,915 | 56 | 30 | Passed |
| f4f3e6a, altered | 5 | Stages, early pins, tables of five entries | 1947 | 79 | 21,849 | 30,179 | 29 | 9 | **Failed**: a job did not end |
| **5d82b1b** | 5 | Sweep, then random faults | 2001 | 258 | 38,659 | 60,566 | 69 | 56 | Passed |
| **5d82b1b** | 5 | Sheets; upgrade from 0.1.0 | 2002 | 138 | 47,412 | 40,039 | 65 | 42 | Passed |
| **5d82b1b** | 6 | Sheets; upgrade from 0.2.0, of four members | 2003 | 110 | 40,020 | 38,186 | 85 | 23 | Passed |
| **5d82b1b** | 7 | 40,000 documents, 4 MiB for jobs, whole filters | 2004 | 101 | 23,283 | 41,056 | 25 | 27 | Passed |

The altered binary made small collections take the paths of large ones. Its run ended when a slowed migration passed the limit of five
minutes. For 128 s of those the suite was copying one member's 4,819 files, on the busy disk, between the restarts after a power loss
of all five, so the set rightly waited. No answer was wrong, but the last reads were never made. It was not repeated.

0.1.0 was built from 1518e7d. Since the fix, in all three runs that added its last member to an upgraded set, that member got no vote. A member of
0.2.0 reads every entry, and got one.

### Runs on five machines

Five members on virtual machines of one core, and a sixth machine for the clients. The suite ran with `--hosts`, `--sheets` and 6,000
documents a collection. Beside it `underway bench` offered 2,000 operations a second on 1.2 million invoices of 200 bytes, and built two
indexes and migrated, again and again. That saturated the members. Every 7 s one or two were killed, stopped or paused. A power loss
dropped unsynced writes and shared memory.

| | First | Second | Third | **Final** |
|---|---|---|---|---|
| Commit; seed | abbab69; 1912 | 6b6eea9; 1930 | f4f3e6a; 1942 | **5d82b1b**; 2000 |
| Settings | Upgrade from 0.2.0 | 16 MiB of log | Disks capped at 24 MiB/s; 1-4 ms of delay, 0.2% loss | Defaults |
| Minutes | 6 | 8 | 6 | 13 |
| Power losses of all five | 1 | 2 | 1 | 6 |
| Kills; stops; pauses | 25; 19; 25 | 38; 29; 24 | 35; 20; 14 | 72; 27; 42 |
| Partitions, of which one-way | 0 | 0 | 0 | 2, 1 |
| Wipes; restored backups; stores copied | 0 | 1; 1; 4 | 0 | 1; 1; 2 |
| Writes; reads | 25,733; 51,541 | 43,131; 96,363 | 16,750; 55,708 | 44,140; 122,425 |
| Jobs ended or aborted; backups read | 75; 4 | 96; 4 | 37; 3 | 118; 8 |
| Answers checked by `bench` | 541,149 | 748,067 | 697,271 | 1,490,236 |
| **Violations** | **0** | **0** | **0** | **0** |

In the final run one power loss came during a partition. After another, two members returned with an empty and an old disk, and the
next came about eight seconds later. Power losses hit scans and merges of builds and migrations, and the drain of a migration to
format 2. None hit any other drain, or a verdict; the crash tests cut power there.

`bench` audits every member after its jobs. Faults cut four of its seven such audits short on some members, so it exited with 1. None
showed a difference. Every run but the first ended with an audit after the faults, which passed on all five.

RocksDB slowed writes for a time, at 40 tables in level 0, in three of these runs: 49, 9, 0 and 2 warnings.

## Release 0.3.1

A fourth model, which also wrote none of the product, checked **028a5b9** with the suite unchanged. All runs were on one machine, with a
load average of up to 50 on 32 cores. **None failed.** The suite's runs were made once each, and all but the first are unaimed.

| Members | Run | Seed | Faults | Writes | Reads | Jobs | Copies | Result |
|---|---|---|---|---|---|---|---|---|
| 5 | Sweep, then random faults | 3001 | 230 | 36,807 | 65,029 | 114 | 56 | Passed |
| 5 | Sheets; upgrade of all five from 0.3.0 | 3002 | 81 | 30,640 | 27,263 | 62 | 35 | Passed |
| 7 | 40,000 documents, 4 MiB for jobs | 3003 | 97 | 20,213 | 38,654 | 43 | 20 | Passed |
| 5 | 200,000 documents, 16 MiB of cache | 3004 | 101 | 35,629 | 42,130 | 31 | 32 | Passed |

`underway bench --job index,unique,migrate` also ran at 1,500 operations a second, on invoices of 500 bytes, with 32 MiB of cache and 64 for
jobs. Every 5 to 9 s a working member was killed or stopped, and three times a second all table files were dropped from the kernel's cache.
No request failed. Every member passed the audit, and all had one `dbHash`.

| Members | Invoices | Jobs | Seed | Kills and stops | Answers checked | Wrong |
|---|---|---|---|---|---|---|
| 5 | 1.2 million | 100,000 documents a second | 3005 | 26 | 429,152 | 0 |
| 3 | 2 million | No limit | 3006 | 15 | 226,502 | 0 |
| 5 | 1.2 million | As the first | 3005 | 28 | 444,752 | 0 |

The first logged 557 warnings from RocksDB, and its logs were removed unread. The third was made to explain them, beside a run of 0.3.0,
which also passed. Both slowed writes only during the load, for want of flushes, and never during a job.

**The new paths were met.** Samples of the compaction threads found them postponed 40 times under seed 3004, for up to 25 s, and 27 times
under `bench`. Migrations went cold: late in a scan, a quarter or less of the runs' bytes were in the kernel's cache.

### Reading

The changes to `src/store` and `src/job` showed no way to lose data. A job that is paused, or waits for space, ends its postponement. Two
flaws were found, and [later closed](#the-final-source). Neither was reproduced. Both arise because a job that begins alone renews the
postponement, whatever had ended it.

- The postponement hears of a stall only when the stall changes. If writes are already *stopped* when a job begins, as after a restart with 80
  tables in level 0, the compaction that would release them can wait for the job, and the job for a write. No flush then comes to hurry it.
  Writes that are only slowed still flush, and so get out.
- A job that begins just as dropped data is being freed can make the freeing wait until that job ends.

### Not covered

- **No separate machines, no real power loss and no capped disk.** The suite's power fault kills a member and removes its mark, but loses no
  unsynced write.
- The histories judge the changes to raft's log, the verdict, the catalog, catch-up and the sort buffers only on sound files with room to
  spare. Damage, an unreadable entry or partial copy, a full disk and a set of one are left to the other tests, which this check did not run.
- Nothing here judged how soon space is freed, whether a verdict is repeated, or the fixes to queries, logins and the command line. No bug was
  planted, and no sanitizer was used.

### The final source

Another checker repeated this on **6a8ce6f**, with the suite unchanged and five members. Each run was made once. **One failed.** The limits
above apply, and no thread was sampled to show a postponement.

| Run | Seed | Faults | Writes to books | Reads | Jobs | Copies | Result |
|---|---|---|---|---|---|---|---|
| Sweep, then random faults | 3101 | 293 | 66,177 | 106,085 | 126 | 67 | Passed |
| Sheets; upgrade of all five from 0.3.0 | 3102 | 169 | 30,514 | 64,512 | 84 | 49 | **Failed: unfinished** |
| 200,000 documents, 16 MiB of cache | 3103 | 209 | 53,589 | 63,199 | 60 | 42 | Passed |

**Seed 3102:** `job 162 (to 2) ended only on []`. A migration outlasted the suite's patience of 300 s. The checker found no other violation,
but the last reading of every member never ran, so this run does not vouch for the upgrade.

- The job took 336 s, through 124 faults. Members resumed it 16 to 29 times, and some fell back to a donor's progress.
- It was not stuck at the end. After the last fault the five finished in turn, two at a time, in 72 s. The last finished within 0.2 s of the
  failure; nothing was found to connect the two.
- The likely cause is the suite: its slowest limit is 30 documents a second, and faults do not extend its deadline. The record does not hold
  the limit, so that is an inference.

`underway bench --job index,unique,migrate` passed under seed 3104: 1.2 million invoices of 400 bytes, 16 MiB of cache, 1,500 operations
and 60,000 documents a second, and 32 kills, 11 of a leader. Of 434,702 answers none was wrong, and no request failed. Every member passed
the audit, and all had one `dbHash`. All 1,374 warnings were of writes that waited for a flush during the load. No run logged an error.

**Both flaws are closed**, by reading. A waiting compaction now asks every 20 ms whether writes are slowed or stopped, and freeing holds a
waiver throughout. A job that begins can undo neither.

- `stall_test.cc` only gains a test, of slowed writes. None begins a job while writes are stopped, or while data is being freed.
- `postponer_test.cc` keeps its assertions, but is **a little weaker**. Its set-up begins a new job for each table, so it no longer shows
  that a postponement outlasts many barriers of one job. An allowance of 4 MiB instead of 128 would now pass.
- The test of a migration's smaller bursts went with them. The pacing constants are those of 0.3.0.

**After 0d4ed5a**, which lifts the suite's limit on a job half-way to its deadline, a third checker ran the upgrade once more, on the same
binaries and with the same arguments. It **passed**, with all five upgraded and read at the end, and no error logged.

| Run | Seed | Faults | Writes to books | Reads | Jobs | Copies | Result |
|---|---|---|---|---|---|---|---|
| Sheets; upgrade of all five from 0.3.0 | 3102 | 103 | 22,807 | 45,949 | 97 | 38 | Passed |

A seed does not fix timing. The longest job took 156 s, so the change acted for 6 s at most, and the pass says little about it.

**That commit's diagnosis is wrong**, in its message and its comment, and so is the figure of 30 above.

- The collection had not grown. With sheets the suite reckons from 1,600 documents; the first jobs began over about 1,600, and job 162 over 1,542.
- Its limit was 80 documents a second, by the measured pace. A turn takes about 52 s, not 150. In the new run a migration at that pace, with no
  fault after its first 4 s, took 156 s for all three turns.
- Faults made the difference. They lasted 255 of job 162's 336 s, and the record shows 35 installs of a donor's store, each with the donor's
  progress. One member had finished, and fell back to 38%. The suite is still the cause: it slows a job, and allows nothing for faults.

**The changed suite is somewhat weaker**, by reading. A job that stays stuck still fails at the same deadline, and `check_progress` still
catches lost progress after a crash. Two kinds of flaw could now pass: a job that hangs only under a limit, or until an order wakes it; and
one that keeps losing its work in copies, which `check_progress` excuses, since without a limit it can finish between two faults.
Keeping the limit, and counting the deadline from the last fault, would still catch the first.

**`postponer_test.cc` is strict again**, by reading: one job now holds a compaction through three more barriers and 72 MiB, so an allowance of
4 MiB should fail. It passed five times of five. No build with a smaller allowance was tried.

**After f1afb78**, which undoes 0d4ed5a, keeps the limit, and leaves faults out of a job's 300 s, a fourth checker ran the upgrade once, with
three minutes of faults. It **passed**, with every member read at the end and no error logged. Only four of the five were upgraded in that
time. The longest job took 178 s, so the old deadline would have passed too: the run does not test the allowance.

| Run | Seed | Faults | Writes to books | Reads | Jobs | Copies | Result |
|---|---|---|---|---|---|---|---|
| Sheets; upgrade of four of five from 0.3.0 | 3102 | 63 | 21,696 | 44,519 | 70 | 20 | Passed |

**The change is correct, but not quite as strict as 6a8ce6f**, by reading. Overlapping faults count once. A job that stays stuck still fails,
also one that hangs only under a limit. With `--hosts` the recorder hears of no fault, so the old deadline holds, and its false alarm too.

- Faults lasted 152 of the 195 s from the first to the last, so 300 s can become about 22 minutes, also for members that were not struck.
- It would miss a job that **keeps losing its work in copies**, which `check_progress` excuses, or that stalls until a later restart or until
  faults cease, if it ends within that time. The old deadline could catch these, though it could not tell them from the delay that P5 allows.
- A fault is left out only once it has ended (here after 19 s at most), and struck copies and changes of membership are not left out as such.
  A false alarm is still possible close to the deadline.

Neither change was as strict as the suite that it replaced, so **both are undone**, and the suite is that of 6a8ce6f. It can still raise this false alarm when
faults fill most of a slowed migration's time. In both later runs every job ended within the original 300 s.

## Release 0.4.0

A checker who wrote none of the code ran `a814033` on five machines of two cores, with a workload and a model of its own. Later commits were not
run there. The set held 160,000 to 230,000 documents of about 700 bytes, and the atomic size was lowered to 32 MiB. Each run was made once.
**No answer was wrong, no acknowledged write was lost, and no set was stuck.**

| | Upgrade from 0.3.1, then faults | Random faults, a machine replaced | Power cuts and slow disks |
|---|---|---|---|
| Seconds | 242 | 403 | 194 |
| Starts after real power loss; after a wipe | 7; 2 | 19; 1 | 17; 1 |
| Small writes; reads checked against the model | 72,125; 23,096 | 71,373; 29,065 | 49,231; 17,800 |
| Atomic updates of 14,000 documents or more; those that failed | 39; 8 | 58; 24 | 36; 13 |
| Updates past the atomic size; those finished after the client's error | 7; 4 | None | 13; 7 |
| Transactions committed; snapshot sessions | 2,228; 215 | 5,373; 394 | 3,532; 296 |
| Builds; of those, replacements that committed; migrations | 28; 2; 29 | 47; 5; 42 | 39; 4; 25 |
| Documents under a TTL index | 2,190 | 5,808 | 3,682 |

There were also kills, pauses and partitions, and 681 column files were damaged or removed on stopped members. In the second run the fault suite,
with transfers and sheets, drove another set with default settings on the same machines. It passed, with 51,627 reads, 2,020 transfers and 174 jobs.
A leader whose disk was capped at ten operations a second handed over both times that it was left to, within 4 s.

The checker's first small trial failed by its own mistake: it took an insert that was refused during a unique build's verdict for one already made.

**Findings**, none of which changes an answer:

- The `percent` of a large statement fell after a plain kill, 12 times, on the member that restarted. The page on jobs says that it does not.
- A member shows `waiting` before its copy is durable. One showed it for 5 s, lost power, and resumed in the merge.
- With its default settings PyMongo wrote nothing for 15 to 22 s, three times, after a machine lost power without closing its connections. The set
  had a leader within 3 s, and answered leader reads on direct connections. With a heartbeat of 1 s and a connect timeout of 2 s, no pause passed 3.5 s.

**Changed tests**, by reading. The tests of a stale follower, of a leader's own sync and of an older joiner were rightly replaced, and the harness's probe is as
strict. The simulator's donor now stops at the durable log, as the shipped one does. The fault suite gained stalls and transfers. Two things are weaker:

- The crash tests now start the build before the migration. So their power cuts never meet a migration's second pass, for an index built meanwhile.
- The sweep aims at a migration's `verify` in place of `queued`, though a migration can still be queued.

**Not covered:** a delete past the atomic size, the default atomic size, turns for members short of space, and a leader that loses only large packets.

## Release 0.4.1

A model that wrote none of the product checked the promises of `docs/guarantees.md`, and what the pages on jobs, formats and operations say of
crashes, column files, upgrades and full disks.

### What the suite could not see

- **It never reached a short build.** Every job began under a rate limit, which makes a build flush. `--short-builds` now runs jobs flat out on a single
  collection, and drops or replaces indexes that it has only just built.
- **It never logged a patch.** Each write replaced all of a sheet's blob. Three writes in four now change under 1,000 bytes of it, and a fifth of
  the blobs are past 2 MiB. All-new blobs come as often as before.
- No fixture held `FINISHED` or a patch. That of 0.4.1 has both, and its test fails if the build runs again.

**It can fail.** In a planted bug, `FINISHED` named the position at the end of the build, and not that of the freeze. Five minutes of `--short-builds`
gave 13 failed validations and 19 reads that met a damaged index.

### Before the last changes

On `a8e933e`, five machines of four cores each held a member of up to six sets, and a sixth ran the clients. A power loss dropped unsynced writes and
shared memory. Each set also had its own timetable of kills, pauses, stops, wipes, restored directories and damaged column files. In sets with short
builds, most kills came within 0.7 s of a build's end, on one member, a majority or all, and two in five came again during replay. Each run was made once.

The first six runs shared nine minutes: 6 power losses of all machines, 4 of three and 9 of one or two; 4 partitions, 2 of them one-way; and full
disks on one machine twice and on three at once. The last two shared five minutes, with 5 power losses of all, 5 of three and 1 of two. Four of
their machines came under 1 to 4 ms of delay, 0.2% loss and 150 to 1,500 disk operations a second.

| Workload | Members | Kills; of those, after a build | Writes | Reads | Jobs | Copies | Result |
|---|---|---|---|---|---|---|---|
| Sheets, transfers | 5 | 49; 0 | 38,755 | 37,484 | 137 | 8 | Passed; see below |
| Short builds, transfers | 5 | 130; 62 | 11,873 | 72,089 | 61 | 0 | Passed |
| Short builds, sheets | 3 | 107; 63 | 25,610 | 84,051 | 139 | 3 | Passed |
| Sheets; upgrade from 0.3.1 | 5 | 58; 0 | 53,434 | 49,568 | 143 | 5 | Passed; see below |
| Short builds, sheets, transfers; upgrade from 0.4.0 | 5 | 131; 76 | 14,408 | 60,804 | 79 | 2 | Passed |
| `underway bench`, a million invoices, 32 MiB of cache | 5 | 26; 0 | | 540,008 answers | 18 | 0 | None wrong |
| Short builds, transfers; slow disks | 5 | 86; 52 | 12,068 | 80,545 | 101 | 0 | Passed |
| Short builds, sheets; slow disks | 3 | 64; 38 | 28,916 | 99,215 | 117 | 1 | Passed |

**Two records failed at first**, with six reports of a job that went back past a checkpoint. The three that were shown for one record, and the one of
the other, came as a full disk got room again. The page on jobs says that a member then discards its unfinished copy, but the checker had no way to
hear of a full disk. `check.py --faults` now takes those times, and with them both records pass. Two of `bench`'s six audits met a fault and did not finish.

On one machine, eight clients changed 60 documents of 65 KB to 2.3 MB through batches, `updateMany` and transactions, under migrations and 17 kills.
Every counter and every body was right. A `FINISHED` that was altered, emptied or removed, a backup taken before replay, and a forced set each ended with
a valid index.

### Findings

- **`underway dev` took 4.4 s to stop** (median of 42 stops, at most 4.5 s). Its members are stopped together, and the leader waited for a successor
  among members that had gone. This explains a slow stop that had been seen once.
- A member whose flush or compaction meets a full disk exits with status 1, and again at each start until there is room. That is documented. It happened 23
  times, and each member recovered by itself.
- A job that discards its copy for lack of space logged nothing.

## The final source of 0.4.1

Another model, which also wrote none of the product, checked the changes after `a8e933e`. **It found one deadlock**, and wrote its fix. The fourth
round ran on `5469101`, which has that fix. The fifth ran on `668b2e4`, after two more fixes.
The final round ran on **`70468f4`**, which changes how starved workers are handled. No run of an unaltered binary lost an acknowledged write or gave a wrong answer.

The promises are P1 to P6 and the list in `docs/guarantees.md`. [The table of 0.3.0](#release-030) says how a record is judged against each.

### A workload for what had changed

The suite's small writes leave no ranges of tombstones, and it sent no `distinct`, `$expr` or sort by an array. `--churn builds` and
`--churn migrations` add a workload with its own model. One writer deletes, changes and inserts thousands of documents at a time, about half of the time in a
transaction that reads them back. Readers ask every member meanwhile, and one holds an old snapshot. Each answer must be that of one state of its time.

| Change | What meets it | Planted bug | Result |
|---|---|---|---|
| Gaps under layers | Reads while a mass write settles | A layer does not split a gap | 1 wrong answer in each of two runs |
| Gaps in old snapshots | A transaction that reads for 2 s | A gap is used before it began | 2 wrong answers. A narrower plant, for seeks only, gave none |
| The planner, sorts, `distinct`, `$expr` | 15 filters, with sorts, limits, counts and hints | An unbounded branch of `$or` is left out | 162 wrong answers |
| `FINISHED` with several builds | Builds in a row, on new collections too | Each build gets the last one's position | 27 failed validations. Restoring later builds too early passed |
| Cached documents in a migration's runs | A migration begins flat out, and is then slowed | Documents that left the cache are skipped | The member's own comparison discarded the copy 7 times |
| Keys along nested paths | From the third round on, `items.0.qty` changes beside an index on `items.sku`; a separate random test | A change of type keeps the keys | 97 failures of that test |

Half of the migrations or more meet an index that is dropped or replaced. That reaches the second pass, and the turn to switch after a failure.
The random test made 113,119 writes to nested documents under dotted indexes, and 16,520 queries. All agreed with `validate` and with a scan.

### Five machines

Each machine held a member of six or seven sets, and two more ran the clients. A power loss dropped unsynced writes and shared memory. Each set also
had its own timetable of kills, pauses, stops, wipes, restored directories and damaged column files. Faults lasted 330 s. Each run was made once.

| | First | Second | Third | Fourth | Fifth | **Final** |
|---|---|---|---|---|---|---|
| Source | `445fefd` | `445fefd` | `f46a874` | `5469101` | `668b2e4` | **`70468f4`** |
| Cores a machine | 6 | 6, with slow disks | 6 | 4 | 4, with capped disks | 4, with capped disks |
| Power losses of all five; of three; of one or two | 4; 2; 3 | 3; 2; 1 | 5; 3; 2 | 4; 2; 3 | 4; 2; 3 | 4; 2; 3 |
| Partitions, of which one-way | 3, 1 | 2, 1 | 2, 1 | 2, 1 | 2, 1 | 2, 1 |
| Kills; wipes and restores; stores copied | 210; 25; 17 | 128; 27; 23 | 165; 27; 14 | 191; 32; 24 | 180; 24; 20 | 173; 33; 16 |
| Sets upgraded from 0.3.1; from 0.4.0 | 1; 1 | 0; 2 | 2; 1 | 1; 1 | 1; 1 | 1; 1 |
| Writes; reads | 261,511; 300,888 | 97,223; 139,669 | 121,711; 178,528 | 194,555; 263,954 | 118,712; 211,633 | 143,607; 221,162 |
| Mass writes; queries among them | 1,297; 14,290 | 2,156; 22,406 | 1,995; 22,659 | 1,168; 15,939 | 1,147; 14,069 | 955; 12,397 |
| Answers checked by `bench`, on a million invoices | | 448,054 | 538,954 | | | |
| Jobs | 849 | 590 | 569 | 549 | 489 | 286, without the churn's builds |
| **Wrong answers and lost writes** | **0** | **0** | **0** | **0** | **0** | **0** |

In the second round, three machines had 1 to 4 ms of delay, 0.2% loss and 1,500 disk operations a second, and a fourth had 500. No member exited by
itself in any round, and no migration's copy differed. The third round's last `bench`, after the faults, was cut short and is not counted.
The fourth round's sets were these:

| Workload | Members | Kills | Wipes and restores | Writes | Reads | Jobs | Result |
|---|---|---|---|---|---|---|---|
| Sheets; upgrade from 0.3.1 | 5 | 25 | 11 | 93,685 | 89,342 | 81 | Passed |
| Transfers; upgrade from 0.4.0 | 5 | 45 | 2 | 37,384 | 59,254 | 175 | Passed |
| Sheets, transfers; 4 MiB of log | 5 | 49 | 7 | 44,283 | 50,876 | 95 | Passed |
| Short builds, transfers | 3 | 23 | 6 | 19,203 | 64,482 | 75 | Passed |
| Churn with builds | 5 | 28 | 6 | 602 | 7,940 | 99 | Passed |
| Churn with migrations | 5 | 21 | 0 | 566 | 7,999 | 24 | Passed; see below |

In that round all ten members were upgraded with a job under way. Builds and migrations went on from their checkpoints.

**Two of the first four rounds' 25 runs failed at first**, each with a job that seemed to go back past a checkpoint. The same records pass with the checker's mistakes mended.

- In the first round there were four reports. In the three that were traced, a member showed `queued` for under half a second while it installed a copied store. The
  checker had been given only the moment of the switch, and not the time of the copy, which `check.py --faults` asks for.
- In the fourth round there was one. A migration rightly scanned again, for an index that was built meanwhile. The churn's rule allows that once, and had
  counted the job's step from `queued` to `scan` as that once. The other workloads have no such allowance.

The fifth round repeated those six sets with new seeds, on the fixes to the drain (`6652750`) and to refusing late requests (`668b2e4`).
All six passed at the first judging. Its writes are those to books and sheets, appends and transfers.
Six of the ten members were upgraded with a job under way.
For 180 s, three machines' disks were capped at 16 MiB/s and two at 8. That time held five of the power losses and the one-way partition.

The round shows that the two fixes broke nothing here, and not that they work. Members had a limit on background writes in 1,173 of 14,890 samples,
and a job was draining in 100 of those. But the backlogs were small, and nothing recorded whether a round of the drain ended early.
One insert in a flood was refused for overload.

The final round repeated the fifth with new seeds, on `70468f4`. A third model ran it, which also wrote none of the product. The counts of power losses
and partitions and the caps were the same, but their timetable was written anew. All six sets passed at the first judging.
Its reads are those at the leader and at any member. Seven of the ten members were upgraded with a job under way. Eight inserts in floods were refused for overload.

- The round shows only that `70468f4` broke nothing here. The members had the privilege to leave the idle class, and the fix is for those without it.
- The set that was upgraded from 0.3.1 recovered slowly on the capped disks. Two wiped members took 77 s and 143 s to copy a store, across several power losses.
  After one power loss of all five it had no leader for about 50 s. Members were still starting when three lost power again. The slow starts were not traced.

### One machine

| Source | Run | Result |
|---|---|---|
| `f46a874` | Sweep, seed 4101 | **Failed** after 28 faults: the deadlock below |
| `f46a874` | Churn with migrations, five members, seed 4102 | Passed |
| `5469101` | Sweep, seed 4101: 520 jobs, 44 copies, 137,532 reads | Passed. It took 12 minutes on a busy machine, mostly to hit the last few pairs |
| `445fefd` | The tests of faults known from 0.3.1 | 45 passed. 3 were skipped for want of `nft` |
| `445fefd` | Simulator, 501,000 seeds from 71,000,000 | **One failed**, by the simulator's mistake |
| `445fefd`, with the simulator mended | 500,000 of those seeds, with the one that failed | Passed |

The failed sweep also reported a token that nobody sent. It was the last append, still in flight when the record was cut off.

### Findings

- **A member could hang for good while it installed a copied store.** An install restarts jobs, which take a barrier to remove the copy's stray runs. If
  dropped data was freed in that moment, the barrier needed a flush, and waited for the log's limit on flushes. That limit rises only after the install.
  A restart finished the install. The code dates from 0.4.0. With a drop just before the member's backup, 5 of 140 installs hung. `5469101` allows a flush
  at a position that is already durable, and then none of 551 hung. `StoreTest.ABarrierAfterAnInstallWaitsOnlyForEntriesPastTheCopy` fails without it.
- **Seed 71474479 reported a commit that could be lost.** The simulated crash mark did not advance at a start, so a backup from just before a crash seemed
  current. A real member's mark does advance, and the member rejected such a backup when tried. With the simulator mended, the seed's trace is the same up to the report.
  The model that led the work read this change and the fix above.
- A member shows `queued` for a moment while it installs a store, and `scan` at 90% or more in a migration's second pass.
- PyMongo 4.18 can raise `OverflowError` after about a thousand retries within one timeout. The recorder now records the error behind it.

**Not covered:** writes that RocksDB has stopped, which only unit tests reach here; whether the limit by syncs engaged; full disks on separate machines;
changes of membership on separate machines; statements past the atomic size; authentication and TLS. `make test` runs the churn's rules, but not the churn.
