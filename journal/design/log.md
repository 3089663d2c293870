# The log: the decisions

Figures are from a shared 32-core AMD EPYC virtual machine on ext4, with a load average of 30 to 120.

## Nothing is rewritten

Term, vote and truncations could each live in a file or header of their own, but each would then
need its own sync and its own story for a torn write. Here all are frames in one stream, so one sync
covers them and a crash leaves a prefix. Each segment opens with a summary of all before it, which
makes trimming the removal of files and lets the log restart after damage that the store has passed.

That summary has a trap. It names the last entry at the time, which may be uncommitted and later
replaced, and a log cannot begin at such a segment. Trimming knew this. What it missed, and
`PowerCutsKeepEverythingCommitted` found within its first few cuts, is that a crash halfway through a
trim can leave just such a segment first. Recovery reported damage. It now moves on to the segment
that the trim was heading for.

## Torn or damaged

Looking for any intact frame after a bad one gives false alarms, because the sectors of one write
land in any order. So each frame records the last sequence that was durable when it was written, and
only a frame that vouches for the missing one proves damage. A random salt for each segment keeps a
recycled file's old frames, and documents that imitate frames, out of that search.

## Growing and reusing files

Zeroing 64 MiB segments in advance gives the quickest syncs, but would cost a five-member test set
320 MiB and its start the time to write them. Milliseconds for a write and `fdatasync`, mean of 400,
three alternating runs of a throwaway script:

| | 1,100 bytes | 20,000 bytes |
|---|---|---|
| Appending | 0.68, 0.51, 0.57 | 1.41, 0.81, 0.75 |
| Appending, with zeros written 256 KiB ahead | 0.40, 0.23, 0.26 | 0.54, 0.45, 0.59 |
| Overwriting a file that is not cached | 0.44, 0.19, 0.38 | 0.51, 0.69, 0.61 |
| The same, padded to a whole page | 0.37, 0.26, 0.22 | 0.34, 0.51, 0.45 |

An earlier set of runs put the 1,100-byte rows in much the same order and could not tell the
20,000-byte ones apart. The log began by appending. Since `f233f24` small writes grow a new file in
steps and every write is padded. Large writes take no step, so a bulk load is not written twice.

## A start reads summaries

At first a start read the whole log, which took 1.3 to 3.4 s with 1.1 GiB (`092f47f`) and found damage
early. That does not hold with the 63 GB that ten minutes of peak writes make, nor for a copy that
resumes with a long spool on a slow disk.

| Option | Why not, or why |
|---|---|
| An index file for each segment | A second format, with its own syncs and its own torn writes |
| Start from the newest segments, and add older ones in the background | It still reads everything, and a new leader would order copies meanwhile |
| Infer a segment from the openings on both sides | Fails for every segment that holds an election |
| Put a summary in the next segment's opening frame | Chosen: that frame is already synced and checksummed, and older binaries ignore what follows its last field |

A set of one with no crash mark, so that the log comes from the device; three alternating runs:

| Log | Before: seconds to serve; MiB read | `3a3cadd` |
|---|---|---|
| 1 GiB | 1.74, 1.93, 0.86; 1,074 | 0.26, 0.46, 0.20; 45, 5, 6 |
| 8 GiB | 15.9, 10.2, 10.0; 8,271 | 0.78, 0.43, 0.24; 69, 5, 5 |

The first of each three read a full last segment. The price is that damage in an old segment is found
only when someone needs it, and then costs a restart. No damaged entry is ever used, since every read
checks its frames. A background scrub would find it sooner, but the outcome is the same: the log
begins after the damage.

## Retention follows need

A fixed 1 GiB lasts 10 s at peak, and a follower once had to be copied during a plain bulk load. A
fixed 63 GB would fill small disks for nothing. So the log keeps what another member lacks, up to a
share of the free disk. Every member does so, from the pulses that they already exchange: a leader's
own record of its followers is lost at the failover that tends to come with an outage.

Two things had to change with it. Trimming runs on the writing thread, so dropping 60 GB at once would
stall commits: it now takes 256 MiB a step. And the node now forgets entries before their files go. In
the other order a slow trim could still serve them from memory, the likely cause of a test that once
saw no copy.

**Trimming must not wait for a flush.** Under a flat-out load on few cores the log reached 3.6 GB with 256 MB set. Retention asked the store for
a barrier and trimmed afterwards. The barrier queued behind several flushes, each of which had already freed part of the log. It now runs on a
thread of its own (`6488e3e`). Over the last minutes of a load of 14 million invoices on five 2-core machines, with 256 MiB set, the followers' logs
stayed under 314 MB and the leader's under 709 MB, which was its unflushed memtables.

One part still had no bound: what a follower has logged but cannot apply, while a majority keeps up. Such a follower now drops new entries once that part
is larger than its free disk space, and the leader sends them again. A lower limit was rejected on paper. The log that comes with a long copy
can be far larger than retention, and refusing entries then could cost another copy.

## The mark names a boot, not a disk

A counter of syncs alone is fooled: restore a backup at 50, run to 80, then restore a later backup at
100. So each segment carries the boot nonce, and must match the mark's. The mark is named after the
member's address, not its directory, since a run from another directory makes this one stale.

## A full disk is not a failed sync

A write that finds no room has changed nothing that was promised, so it is simply repeated, and the
member recovers with no restart. The first test of this hung. The leader went on committing through
its followers, stepped down, and kept its clients waiting for entries that it could never apply,
since apply waits for the member's own sync. A former leader now fails such writes after 0.5 s
(`c146cb5`).
