# Keeping a day of log

## The problem

The log kept 1 GiB, which is 16 s at 60,000 writes a second. A change stream or an archiver that is away for longer needs more. The log could
simply have been left to grow, but each segment is an open file and 256 extents in memory, a start reads the head of every segment, and a bad
read of any segment stopped the member. Keeping and describing history may cost a write 3%, which is about 5 µs over five members.

## Options

zstd at level 1 packs the log 2.17 times, at 244 MB/s ([measured earlier](foreground-speed.md)). That is 4.6 µs for a write of 1.1 KB. The first three options
were rejected by that arithmetic, and not built.

| Option | Cost for a write, on five members | Why not |
|---|---|---|
| Compress each frame on the log's thread | 23 µs, before the sync | Five times the budget, and it delays commits |
| Compress every segment as it is trimmed | 23 µs, in the background | The same cost, and most of it at the peak, when no core is spare |
| The leader compresses each batch once, and followers store it as it came | 4.6 µs, and unpacking on four | Batches would have to stay whole through consensus. It would also halve the log's writes, so it is worth a try for the peak |
| **Link the trimmed segment, and compress it later with a 64th of the cores** | 1.6% of the cores at most | A long peak leaves part of the history raw |

## What follows from the choice

- **Keeping a segment copies nothing.** It gets an index after its last frame and a second name. A compressed file has the same frames and index,
  so one function reads the log and both kinds of file.
- **The index is stored, not rebuilt.** A later frame can replace earlier entries. A scan that skipped a damaged frame could therefore return an entry
  that never committed.
- **Salts chain the files to the log.** Positions repeat after a restore or a force, and terms do too. Each file names the random salt of the next
  segment, so history that is not exactly this log's past is dropped at a start, with no question to recovery or consensus.
- **Files return to the log as spares** once they are compressed or dropped, since a sync of a growing file takes three times as long as an overwrite.
  While the history is still filling its share faster than it is compressed, the log does grow new files.
- **"History lost" is said only if every member says it.** Drivers never resume after that error. A member that cannot be asked gives a retryable error.
- **A damaged segment that the store has applied is trimmed.** The follower that needed it copies a store, as if it had been away too long.

## What it costs

`tools/peak.py --cores 4 --documents 4000000 --scratch /dev/shm peak` ran on a quiet 32-core EPYC, without the history (`19ba951`) and with it (`db47ce1`), in turn.

| | Without | With |
|---|---|---|
| Peak, thousands a second | 322; 327; 331; 335 | 283; 312; 324; 362 |
| µs an operation | 55.3; 53.2; 53.2; 53.3 | 62.3; 56.4; 54.9; 50.6 |

By the medians, the peak is 3.4% lower and an operation 4.5% dearer. The runs with the history spread over 25%, so this neither shows nor rules out
a cost within 3%. The guess was 1.6%. The likely rest is that the history was still growing, so that every segment was a new file, whose pages memory
must first be found for. That was not measured apart, and neither was a real disk.
