# An archive that restores to any instant

**Problem.** After a bad deploy, a set lost everything since its last backup. A restore must be exact to the millisecond or fail, and the archive must be immutable files that trail by at most 2 s.
The options below were compared on paper, and only the chosen ones were built.

**What joins the files.**

| Option | Why not |
|---|---|
| Change events, replayed as writes | A replay through the request path is several times slower, and meets unique indexes and expiry |
| Entries, ordered by time or position | After a force, two histories have the same positions |
| An index file of the archive | It would change, and could claim files that a copy lacks |
| **Entries, joined by position and history id in each file's name** | Chosen. The range follows from a listing, and a missing slice is a gap by construction |

**Incremental bases.** Hashing each file on the member would read 2 TB for each base. A table's unique id would do for tables, but not for column files and jobs' runs.
No file of a checkpoint ever changes, so the member names it by inode and time of writing. The archiver reads its own copy again before it reuses one, since
one rotten file would otherwise spoil every later base.

**Slices.** One is written each 750 ms, or each 32 MiB. That is up to 115,000 files a day, in a folder for each hour. Merging them later would write the log twice, and
make copies of the archive race with it.

**Before or at.** A restore takes the entries stamped *before* the time. Stamps are rounded down, so that is exactly the promise, and the `wallTime` of the first bad event is the time to restore to.

**Late stamps.** A stamp is a time that a majority's clocks have reached. It stands still while the leader hears no majority, or needs a slow clock (KB748), and a write then looks older than it is.
That can happen with perfect clocks, after a pause of the followers. Holding writes until the time is known would make service depend on clocks. Stamping with the median would let one fast
clock of two move the time for good. So the leader marks such a stamp, and a restore that would end on one fails. A base takes its time from the first unmarked stamp after it.
The first rule missed slow links, on which the others' clocks look slow (KB843, found by an independent, model-run check). Members now tell each other their readings, whose sum is the round trip.

**The archive's age** is a replicated record. In members' memory, a dead archiver and a restart would together have silenced the alarm.

**One set for each archive.** A restored set can run beside its original, so a time would name two states. The archiver refuses it.

## What it costs

`tools/consumers.py` ran three times on `7d405e6`, with five members of 5 cores, 2 million invoices in memory and 360,000 operations a second offered. The generator's six cores were too few, so reads fell
seconds behind in every phase, and the runs say nothing of the effect on p99. The archive trailed by at most 1.5, 1.5 and 3.8 s, the last with seven cores stolen by the host. Restores replayed 344,000 to 393,000
writes a second, if all the offered writes ran, which was not checked. With 1,000 filtered streams, an event took 8 to 13 ms to reach one Python process at the median, and 31 to 50 ms at p99.
