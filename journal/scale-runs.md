# What the runs at scale broke

[docs/scale.md](../docs/scale.md) has the current figures. Documents are 200 bytes throughout.

## A saturated disk stopped the set (`38a760d`)

The first capped build (50 million documents, 6 MiB/s) went through 82 terms in under four minutes,
and committed about 2,000 entries in five. A migration at 40 MiB/s changed leader 13 times in three
minutes. Nothing that fitted in memory on one machine had shown it. There were three causes.

| Cause | How we knew | Fix |
|---|---|---|
| Each checkpoint's barrier adds tiny level-0 tables, and every fourth rewrote the base level | Per-thread I/O counters: 5.7 MB flushed against 157 MB compacted on one member, 5.5 against 1,670 on another | `44e8764` merges small tables among themselves |
| Writeback queued up ahead of the log's sync, and jobs did not back off by default | Leaders handed over because their syncs hung | `ba65a1d` bounds writeback and turns back-off on |
| With syncs longer than the election timeout, voters stood for election while their votes were still being written | A new term every 0.85 s, with no leader for over 20 s | `e67f1e4`: no pre-vote while a vote is not durable |

The members were restarted on `44e8764` five minutes into the build, which went on from its
checkpoints. The remaining 20 minutes took 8 terms, with four kills of the leader and a partition.

The election fix has a unit test, which failed for 19 of 50 seeds before it. The first attempt only
refused pre-votes, and made it 35: the slow voter still counted its own. The simulator stalls disks,
but had not found this.

## The scan took the whole disk (`44e8764`)

With elections calm, the scan still read 5.1 of the 6 MiB/s. Judging by the log's growth, traffic got
a fifth of what was offered. A worker rested 0.2 s at most, however long it had waited for the disk,
and the pacer relearned "normal" so fast that seconds of latency soon qualified. `315bb9c` rests in
full, drops to one worker, and relearns ten times more slowly.

That build was live after 23 minutes 39 seconds, through 20 kills, and `index verify` passed on all
five members. It proves less than it should:

- Its traffic report was lost. The generator's `createIndexes` gave up during the storm above, and
  the error surfaced only at the end, in place of the report.
- Three kills on `38a760d` redid 10, 15 and 16 s of work, as checkpoints queued behind compactions.
  After the restart the most was 6.8 s.
- So little was written that the absent member never fell behind 16 MiB of retention.

So it was run again with `315bb9c`, for ten minutes at 20 MiB/s. The scan did yield: at times it read
about 4 MiB/s. Traffic still got only half of what was offered, so the fix is not shown to be enough. A
cold set on that disk may not sustain the rate even without a job, and we did not measure that.

## `backlog` was wildly high

It showed 13 million records on a member where the next binary, minutes later, counted 73,000. It scaled a count by RocksDB's size estimate for a
tiny range. Since `6b78d68` it is counted.

## Slow members

At 2 MiB/s and 200 operations a second, on `38a760d`, two members of seven fell 70 s behind. Reads sent
to them held all of the generator's sessions, and 15 timed out. The cause was the compaction above.
The second run, which passed, had both the fixes and an easier setting: 3 MiB/s, no limit on
operations, and 1,500 requests a second instead of 4,000.

## A copy starts over when its donor restarts

In the capped migration, the returning member began six copies in twelve minutes. Four donors were
killed and one was cut off. It caught up once the faults stopped. This is not fixed: a donor forgets
its checkpoints when it starts.

## Back-off costs the leader most

Between `38a760d` and `f9dcdd5`, the unique build of 50 million documents went from 54 s to 135 s,
and stayed at 6 s for 5 million. The leader's copy is the slowest, and a unique build cannot commit
without it. The leader also migrated at about a third of the followers' pace. Handing leadership to a
member that has finished might cure both, and has not been tried.

## Mistakes in the drivers

- The first fleet run interrupted its commands by the clock, and both had ended by then. The driver
  now waits for a quarter of the sets, and fails if nothing was interrupted.
- `underway bench` gives up if a member is paused while it prepares. That cost one set of seven its
  traffic, so faults now begin after `--start-at`.
- These machines drop idle pages from the kernel's cache within minutes. A disk cap therefore limits
  reads even of data that fits in memory.
