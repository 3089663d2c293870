# Room is checked by bytes

**Problem.** The leader asked only whether the disks were full, by a write's verb and before its size was known (KB1300, KB1301).

**The leader.** Each member appends three numbers to its gossip, which earlier releases ignore: its room for inserts and updates, for deletes, and for the copies of documents
that deletes keep. The leader takes what a majority of the voters have, and assumes its own room for a member that sends none. A write counts its log, its pieces, its whole
documents and its index entries. A report also names the position that its member had applied. The leader keeps a running sum of what it logs, marks it by position
five times a second, and takes from each member's room what came after its report. A write waits if only that, or writes that are not logged yet, are in its way.

Deletes of up to 1 MiB without copies skip the check, and writes of up to 64 KiB take no lock. At first the leader counted only large writes, for a second, and then for eight.
Both were guesses at apply's lag, and both failed (KB1461, KB1506).

**Apply.** It asks between steps, and [with the bytes of each larger step](measured-steps.md). At a refusal it returns early, so it waits with no lock and can be stopped.

**Options that were rejected, by reading.**

- One line for all deletes either refuses every delete with images once another program has filled the disk, or lets them take the room that a sweep needs. So copies get half
  of what a sweep leaves, and at least a 32nd of the log's room each second.
- Asking "are the disks full?" before each piece would abort a statement for its own inflow. A piece only checks that the documents still to come would fit.
- The first version had apply ask for the memory of the prepared layer. For a delete that is far more than the leader had counted, so every member could have waited for ever,
  with the drop that would help behind it. Apply must never ask for more than the leader did.

**Limits.** The reserve grows, and a report shows a commit of pieces, only as it settles. A new leader does not know what its predecessor logged for a member that lags.
