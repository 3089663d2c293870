# Answering a read by `_id` before apply has caught up

## The problem

A follower's read carries the newest cluster time that its client has seen, and waited until that was applied. So every stall of apply stalled all reads. In traces of builds at the
peak, the slowest reads spent a quarter to a third of their time waiting for apply, and most of the rest unsent behind those that did.

## The rule

A document that no entry between a snapshot and the client's time touches is the same at both. So the consensus thread of a follower notes each committed entry on its way to apply
(`apply/unapplied_writes.h`). A plain write, alone or in a transaction, marks a slot for each document with its position. A tick changes nothing and marks nothing. Every other entry marks
everything, as does a gap, an entry over 1 MiB and a write to `admin`. A `find` whose filter is one `_id` may use a snapshot that has reached both its slot's mark and that of everything, if an
entry at or past its time has been noted. Its reply carries the later of the snapshot's time and the client's, so the session's next read waits as it would have.

The test compares times and not positions, since the position of a second that is not yet applied is unknown. It also counts entries past the client's time, which costs only some waits.

| Option | Outcome |
|---|---|
| A set of the unapplied keys, pruned by apply | Not built. It needs a lock that readers, consensus and apply share |
| **65,536 slots of positions that only rise** | Kept. Nothing is removed, and a read takes no lock. By arithmetic, in a stall of 30 ms at 60,000 writes a second, 3% of reads wait needlessly |
| Mark strings by their collation's keys | Not built. A request may bring any collation. A string under a collation waits as before |
| Wake waiting reads as soon as their entries are committed | On two members of one core it took 84 µs an operation against 78, and gained nothing that showed through the noise. Reads of other kinds wake the same threads again |
| **Wake them with apply, or as soon as apply is a batch behind** | Kept |

## Measured

Five members of 4 cores held 2 million invoices in memory, at 360,000 operations a second, on a quiet machine of 32 cores (`tools/peak.py build unique`). One binary ran with the rule
off and on, in turn. Four in five reads are by `_id`. The generator checked every answer against its client's time, and none was wrong.

| ms | Off | On |
|---|---|---|
| Read p99 before the first build | 6.2; 1.3; 1.7 | 1.3; 0.9; 0.9 |
| Read p99 in a plain build | 11.8; 6.1; 6.9 | **2.8; 1.9; 1.6** |
| Read p99 in a unique build | 1,147; 5.0; 6.3 | **2.6; 4.7; 3.2** |
| Write p99 in a plain build | 30; 12; 15 | 17; 15; 9 |
| µs an operation, in the plain build's step | 37.9; 35.9; 37.3 | 38.3; 36.0; 36.0 |

The host took time from the first run with the rule off, up to 2.5 cores in its unique build, so that cell says nothing of the rule. These runs were before small updates became overlays.

## What stands in the way

Read p99 in a build is still 1.9 to 4.7 times normal, partly because normal fell too. A fifth of the reads use an index and still wait, and so does every read behind a job's marker.
Marking the values of an index's first field would extend the rule to them.
