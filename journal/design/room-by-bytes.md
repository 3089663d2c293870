# Room is checked by bytes

**Problem.** The leader asked only whether the disks were full, by a write's verb and before its size was known (KB1300, KB1301).

**The leader.** Each member appends three numbers to its gossip, which earlier releases ignore: its room for inserts and updates, for deletes, and for the copies of documents
that deletes keep. The leader takes what a majority of the voters have, and assumes its own room for a member that sends none. A write counts its log, its pieces, its whole
documents and its index entries. Reports lag, so the leader also counts what it admitted in the last second, and a write waits if only that is in its way.

Writes that need up to 4 MiB, and deletes up to 1 MiB without copies, skip the check. They take no lock, and the margins between the lines are for them.

**Apply.** It asks between steps, and before a commit of pieces with the bytes of its documents. At a refusal it returns early, so it waits with no lock and can be stopped.

**Options that were rejected, by reading.**

- One line for all deletes either refuses every delete with images once another program has filled the disk, or lets them take the room that a sweep needs. So copies get half
  of what a sweep leaves, and at least a 32nd of the log's room each second.
- Asking "are the disks full?" before each piece would abort a statement for its own inflow. A piece only checks that the documents still to come would fit.
- The first version had apply ask for the memory of the prepared layer. For a delete that is far more than the leader had counted, so every member could have waited for ever,
  with the drop that would help behind it. Apply must never ask for more than the leader did.

**Limits.** Apply does not count a commit's index entries, and the reserve grows only as the commit settles.
