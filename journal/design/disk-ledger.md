# One ledger of disk space

**Problem.** Ten places decided whether the disk had room, each with its own threshold and with two meanings of "free". Sorts and column files ignored what
compactions need. Nothing kept room for a flush, so a follower could take entries until it exited (KB663, KB742), and the guard against that made it decline
entries that it had room for (KB664). Another program could take the room that deletes need to free anything (KB262).

| Option | Outcome |
|---|---|
| Users reserve bytes before each write and return them after | Not built. RocksDB does not know a compaction's output beforehand, and a leaked reservation is a new way to stop |
| Each class registers a function that sheds its space, which the ledger calls | Not built. The history may be shrunk by one thread only, and a store's generation can be replaced, so the callbacks needed locks and lifetimes |
| Each claim posts its need and its holdings as two numbers, and a line is the sum of the earlier needs | Chosen. It has no callbacks. Each holder already had a timer, and now sheds when it finds no room |
| A reserve in a file without a name | Rejected. It vanishes when the member stops, which is when the store most needs it to open again |

**The reserve** is the file `RESERVE`, as large as the memtables and the largest table, which may be [the one that they become](../bugs/kb955-reserve-trailed-the-tables.md). It is drawn a mebibyte at a time, only after a write has failed, and the write
is then repeated at its own offset. Releasing it whenever the disk is low would hand it to the program that is filling the disk.

**Apply waits** while the memtables hold half of what is free. A flush then lets the log be trimmed, so a long log is applied in little room, and a disk that is
simply too small makes the member fall behind instead of exiting.

**Checks outside a store** know no needs: the deleter of files, the first look at a start, and a log's own disk. They use the same order and margins through `RoomIn`.
The log's share of a fifth, and each claim's estimate of what it will write, stay with their owners.

**Not covered.** Preallocation means little on copy-on-write file systems and thin volumes. A log on a disk of its own has no reserve, since a full disk only delays it.

## Grants

The planner kept a second account of the room for jobs, in three functions, and it was only advice: a round wrote up to half of all the room, whoever else needed it. So builds whose samples had missed
their keys could stall each other for good ([KB1615](../bugs/kb1615-late-keys-stalled-builds.md)). One pure function, `job/grants`, now orders the jobs and says what each must leave to the others, and a round's writes keep to that.

| Option | Outcome |
|---|---|
| A paused job keeps its whole grant | On paper. Nothing would ever start again, but pausing a migration to let another through would not work |
| Revoke at once when the first job lacks room | On paper. A disk that another program fills for a minute would cost hours of work |
| Revoke from the last job up | Written first. It would discard a migration near its end for a build that had just begun |
| **A paused job yields only to a job whose need is known. After two minutes without room, the least work that lets one job end is revoked** | Kept. A revoked job claims what it showed, so it does not take the room again |

In a model of 500 random groups of jobs, with true needs of up to the whole disk and claims of any lesser size, all ended.

**What is not done.** The ledger still answers three special questions, for a part of a migration and for a build that holds up a switch, and the log's trimmer still decides when dead data gives way.
KB435 stays: when an index and both copies cannot be on the disk together, no order of grants saves both.
