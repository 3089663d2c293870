# Catching up by copy: the decisions

## The receiver spools the log, and the spool becomes its log

A terabyte takes over an hour to copy, and at peak the log turns over in 17 s. Pinning the donor's
log would grow it without bound, and not pinning it means that the copy never converges. So the
receiver fetches new entries meanwhile, into a second log.

Appending that spool to the member's own log after the copy was rejected on paper: rewriting a large
spool takes longer than retention, so the member would need another copy at once. Instead the spool
takes over the term, vote, nonce and sequence, and the two directories are swapped. One rename commits
the swap, and a restart finishes it.

A wiped member copied an 840 MiB store from an idle set, and served, in 5.2 and 6.4 s (`092f47f`, the
default pace of 256 MiB/s, a busy machine).

With writes flat out at 18,000 a second, 32 MiB of retention and a pace of 20 MiB/s, the copy took
18 s and spooled 289,000 entries, about nine times what any log kept. The member served 24 s after
its start, with one copy. That machine was too busy to reach 60,000 writes a second.

## The receiver asks

With the donor pushing, resuming needs state on both sides. With the receiver asking for (file,
offset), the files that it already has are the whole record of progress, and a backup can use the
same three calls. The cost is one round trip for each 4 MiB.

## A copy outlives its donor's faults

In a capped run one member began six copies in twelve minutes, since four donors were killed and one
was cut off. Members' files differ, so no other donor can continue a copy. Their logs do not differ.

- The donor records the checkpoint beside its hard links, and takes it up again at start.
- The log comes from any member, so the spool keeps up while the donor is away. Keeping it on the
  donor alone would fail just then: a donor that is itself behind has nothing to send.
- The receiver cannot know whether a donor will return. It waits as long as the copy has taken so far,
  which wastes at most as much as the wrong choice would.

A deep pipeline on one connection was rejected on paper. A receiver that syncs to a slow disk stops
reading, and the 3 s `TCP_USER_TIMEOUT` that detects partitions would then reset the connection. Each
of two connections has one request in flight while the previous answer is written.

## At peak

Three members and the generator on one busy 32-core machine, a million invoices, only writes, 60,000 a
second offered. One run each; no answer was wrong and every member validated.

| Follower | Commit | Document bytes | Writes a second served | Copy; entries spooled | Serving after |
|---|---|---|---|---|---|
| Wiped; 256 MiB of retention, pace 32 MiB/s | `9231320` | 1,000 | 59,200 | 29 s; 1.68 million | 35 s |
| The same, on a busier machine | `3a3cadd` | 1,000 | 21,800 | 24 s; 0.58 million | 31 s |
| The same with one connection, busier still | Before `3a3cadd` | 1,000 | 16,200 | 25 s; 0.43 million | 30 s |
| Wiped; pace 64 MiB/s | After `fdb0b3f` | 1,670 | 43,500 | 24 s; 1.06 million | 31 s |
| Down for 45 s; default retention, which grew to 2.1 GiB | `9231320` | 1,000 | 59,500 | None | 5.9 s |

The spool kept up with all that the set served, and replay ran at 110,000 to 450,000 entries a second.
Loopback has no delay to hide, so these runs do not show that two connections beat one. That needs a
slow network, and was not measured.

They did show another fault. In every one, the member began to serve 3 to 5.5 s behind the leader,
since it aimed only at what was committed when its replay began. After a 2 TB copy that would be half
an hour of reads that time out. It now aims again while it gains (`chase.h`). In a repeat of the last
row, at 24,800 writes a second, the longest lag of a serving member was 53 ms.

## Wrong guesses

- **"The others learn of a copy soon enough."** They heard where its spool stood with the next pulse,
  up to 200 ms later. Under ThreadSanitizer a test paused the receiver within that time, and the log
  that it needed was trimmed. They now keep it from the pulse that announces the copy (`6630846`).
- **"Only a verified member should donate."** When nobody is verified, the first commit may itself
  need a copy: after a power cut of all three members, with one wiped and one past retention. The set
  never started. A store holds only committed state, so any member may donate, and the receiver
  checks the copy's position and term (`738f5b7`).
- **"A verified member that has a leader needs no partial copy."** One that crashed during a copy is
  both, for the moment before the leader orders the copy again, so housekeeping could delete hours of
  progress. A partial copy now goes only when the member's own log has moved (`f233f24`).
- **"A connection of their own keeps heartbeats clear of bulk."** They still shared a thread, which
  copied a burst of large entries for every follower at once. Under ThreadSanitizer five 6 MB
  documents deposed the leader. Each connection now gets a megabyte a turn, and messages behind a
  backlog are encoded when their turn comes (`092f47f`).

## Damage restarts the process

Swapping a damaged store for an empty one in place would be a second recovery path, rarely run. The
member instead notes the damage and executes its own command line again, so the one path that every
start takes does the repair, with no supervisor needed.
