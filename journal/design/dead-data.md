# One sweeper for all dead data

**Problem.** Old versions, drops and what snapshots kept could each stop a set's writes, with no fault (KB1142, KB1299, KB1302, KB1304, KB1305). The sweeper knew only
tombstones, and began only once writes were refused.

**How much is dead.** The store knows each collection's bytes of BSON, and each table knows the bytes of its values before compression. Their ratio gives the dead share
of a family of documents, whatever made it dead. Other families go by their tombstones, or by what lies above the last level.

| Pressure | Swept once dead data exceeds | Room that it may use |
|---|---|---|
| None, looked at every 15 s or sooner under heavy writes | 25% of the live data, and 128 MiB | Above the line for begun jobs, and what is kept for compactions, with inputs of up to 2 GiB |
| No room for old log, or jobs wait | 10%, and 16 MiB | The same |
| No room for writes | 5% and 2 MiB, or any tombstone | All that compactions have, in pieces if need be |

Tables only go down, and one of the last level is rewritten only while it has sequence numbers. So a wrong estimate costs one rewrite, and a store of live data is left alone.

**Snapshots.** Each step notes which snapshots predate the table that it most wants to compact. Statement jobs ask that and plan again. On a nearly full member, pins
that have been idle for 16 s end after 2 s, all pins in the way after 6 s, and from 9 s on the older half of the old cursors each second. Drivers pool their sessions and
do not say when one ends, so idleness stands in for that.

**Options that were rejected, by reading and not by measurement.**

- Counting an update as an average document that it hides misses the case where a hundredth of the documents held most of the bytes.
- Changing the picker's weights would change every compaction at peak load.
- Ending snapshots whenever a disk is nearly full would end them for nothing when another program has filled it.
- Sweeping any size on a roomy disk could merge level 0 with a whole large family on one thread, and stall writes.

**Results,** one run each. The load that stopped at 1,735 MiB of tables for 500 MiB of documents wrote all 3 GiB, and had 1,147 MiB at the moment that it ended. The backfill of
1,300 MiB that stopped with up to 2,593 MiB of tables ended with 1,799 MiB.

**Limits.** The shares are reached after a delay, and not while a migration compares its copies on a disk without room to rewrite them. The estimate assumes that dead and live data compress alike. A backup
and a `$merge` that runs as a job are not ended by this.
