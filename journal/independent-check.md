# The independent check

The fault suite (`tests/faults`) was written from the promises, by a model that wrote none of the
product. It uses only PyMongo and the command line. `docs/guarantees.md` lists its rules.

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
| PyMongo refuses sessions on a connection that it opened while the member was catching up | The changed test below | Open; stated in `docs/guarantees.md` |

## A changed test

7840807 rewrote `test_a_session_never_reads_backward_across_a_restart`, which had hung under
AddressSanitizer. It is at least as strict: it asks sooner, requires the same answer, and allows
only two error codes. It no longer goes through a driver, which the fault suite does.

The hang was the driver's rule, but users meet it too, since every restart passes through that state.
In one run of 12 minutes, a client of the whole set got 82 such errors, and clients of single members
861. The checker had counted them among the failures that a fault explains.
