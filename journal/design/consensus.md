# Consensus: the decisions

## The node never touches a disk, not even to read

A follower that has fallen behind needs entries that are only on disk. The usual library reads them
inside the state machine, which puts a cold read in front of the next heartbeat. Here the node emits
a `LoadRequest` and checks the answer by term when it returns, since the log may have changed
meanwhile. It keeps only term boundaries, configurations and a 64 MiB tail in memory.

Leader CPU for one 1 KB entry plus one read, five nodes in one thread, without the codec or any I/O
(commit 62d43e0, a busy AMD EPYC, a throwaway loop): 1.47 µs one at a time, 0.19 µs in batches of 10,
0.07 µs in batches of 100. At 60,000 a second that is under a tenth of a core even unbatched, so no
other design was measured.

## Apply waits for the member's own sync

Applying at commit alone would save a slow member some latency, but its store could then pass its
log, and recovery would need the term of the store's position. With `min(commit, durable)` the store
is always inside the log. The cost is that a leader with a hung disk answers no writes, so it hands
over after 2 s. It does so only if the others are committing without it: when every member shares one
slow disk, an election helps nobody.

## The all-member commit rule needed one more condition

The design says that without a verified majority, a commit needs a majority to hold the entry and
every member to confirm the term after it was appended. Taken literally that loses a write, with one
stale disk of three:

1. Leader A appends x. B and C confirm the term by heartbeat, but do not receive x.
2. A is cut off. B and C elect C, which commits another entry at that position.
3. B is restored from a backup, forgets the new term, and accepts x from A.
4. A majority hold x, and everyone confirmed the term after it was appended. A commits it.

The confirmations must also come after B's boot. The leader has a position for that, B's `Verify`
entry, so `Leader::ConfirmedByAll` counts nothing below the newest `Verify` of an unverified voter.
This was found on paper. `StaleDisk.ConfirmationsFromBeforeABootDoNotVouchForIt` is the script above,
and the simulator finds the loss too when the condition is removed.

## Other things that stale disks break

| Problem | Answer |
|---|---|
| A leader restored to just before its election could win the same term again, from repeated or late votes | A vote is granted once, replies name the candidate's boot nonce, and a term is entered only after fresh pre-votes |
| Nonces have no order, so a late message makes an old boot look current | Any change of nonce erases the leader's record and logs another `Verify`. Remembering retired nonces was rejected: a new leader may hear the two boots in the wrong order and retire the live one for ever |
| A snapshot can carry a member past its own `Verify` entry | The heartbeat names the entry's position and nonce; the member does not search its log |
| A standing leader would refill wiped members one by one, and the operator would never learn that a majority were lost | An empty log is filled only after a quorum has passed its `Verify` |
| A donor loses its log after being chosen, and its copy would erase the receiver's | The need carries a least term |

## A backup from before the set grew

Such a disk remembers a small set, all of whose members may be stale within the bound. The first
answer only held it back for 1.6 s, so a partition let a backup of a one-member set lead alone.

| Option | Why not, or why |
|---|---|
| Always ask every name in `--members` | A set that has replaced a dead member would wait for it after every power cut |
| Record removed members, and ask only the others | A set that is forced to one and grown again has the same names, so the hole stays |
| Ask any four names | Spares that have not joined yet would answer |
| Ask every name, but only if the remembered voters are so few that all may be stale | Chosen. Only a set shrunk to three or fewer pays |

That was not the whole kind. In a set grown from three to five, two backups and one member that was
cut off throughout are the old set, and no `--members` need name another. The information has to be
made: the bound rises only once every voter knows of the joiner.

The simulator now grows some sets from one, two or three members. Failures in 20,000 seeds with each
rule removed: 75 without the witnesses, 5 without the joiners, and none without the wait for every
voter, which only its scripted test catches. It also broke the first proof, in 3 of 100,000 seeds:
"a verified candidate knows of the growth" is false of a lagging joiner, which stood because its vote
was asked for and won with one stale vote.

## Forcing fences by term, not by set id

A new set id would fence the members left out, but each survivor would then have to accept one
particular change of id, across crashes. Instead the term jumps to the next multiple of 2³², and
messages from an earlier epoch are dropped unless their sender is in the configuration. A forced
election is an ordinary one with another list of voters, all required, so the best log wins whichever
member the operator asked.

Dropping their messages was not enough: two left-out members that could reach the forced one still
elected each other, which showed as a rare test failure. They now get a notice. It needs no new stored
state: a member whose term is of a later epoch than its last entry neither stands nor answers, and
nobody votes for such a log. The notice is a new kind of message, so that an older binary rejects it
instead of holding elections in the new epoch.

## Lost appends are found by probing

Heartbeats overtake appends, so a heartbeat reply that shows a follower behind proves nothing. After
200 ms without progress the leader sends an empty append behind the others on their connection; only
its refusal rewinds the stream. No entry is sent twice on a guess.

## What went wrong

The first simulator run crashed in the release build and passed under ASan: `Election`'s constructor
read a field declared after the one that it was initialising.

The first run of a million seeds was stopped after nine failures, the last at seed 571,128, all "the
healed set has no leader"; 150,000 seeds had shown none. In the four that were traced, a leader had
logged a joiner's promotion and lost its term. The joiner lacked that entry but held a later one,
from a leader whose disk was then lost. Those with the promotion needed the joiner's vote, which its
better log refused, and the joiner had no vote in its own configuration, so it never stood. The code
had a special rule for the mirror case, a member that alone holds its own removal. One rule now
covers both: a member that refuses a candidate for a worse log stands itself, voter or not.

A clean run proved little until planted bugs showed how blunt the first simulator was: see
`planted-bugs-consensus.md`.
