# Coordinating jobs by state, not by events

## The problem

Votes, `Enforce`, commit, abort and migration slots must come out the same on every member, through lost messages, wiped disks and
any number of changes of leader. Most failures in this area elsewhere are a missed case of "the leader changed between these two
steps".

## Options

| Option | Outcome |
|---|---|
| A member sends "vote" once, and the leader runs a per-job state machine | Rejected on paper: every step needs its own retry and its own recovery on a new leader |
| Members report their durable state repeatedly, and the leader derives the next markers from the catalog and those reports | Built: `src/coordinator` keeps nothing but the latest reports and two timers |

Each marker is judged again when it is applied (`catalog::Apply`), so a stale or repeated one is a no-op everywhere.

## What the first sketch got wrong

- A report sent before a wipe could arrive after the member's `Verify` and cast its lapsed vote again. The catalog now counts each
  member's verifications, a vote names the count that its member knew, and an older one is refused.
- Slots were per job. Two migrations could then occupy a majority between them, so turns now belong to members across all
  migrations, and a slot is taken back before another is given.
- A member without space kept its slot for ever. It now reports that it is stalled, and the turn passes on.

## Whose turn it is

A turn first lapsed as soon as its member was unreachable, and went to the next follower by name. Under kills one member waited at 68%
while another began from 3%, and four held half-made copies, each buffering every write. Since `36da61e` reports carry a percent, and
the furthest copies come first. A holder has a lead of 5 points, so that two late reports cannot swap a turn back and forth. A silent
holder keeps its turn for 20 s: without that, every restart would still begin one more copy. The price is that a dead holder idles its
slot that long, counted again by each new leader. A member of release 0.2.0 reports no percent, and ranks as not begun.

A member that copies a store now holds its jobs (`0c99f1f`). It keeps their checkpoints, since the copy may be given up.

## Waiting only for members that advance

Release 0.3.1 waited for every reachable member. A follower whose disk hung still answered heartbeats, so it kept its turn for ever. One
with a full disk gave up its turn, but the commit waited for its vote, and until the commit a migration back is refused. `35f4c8e` changed
what the leader waits for.

| Option | Outcome |
|---|---|
| Judge by the member's health alone | Not enough. A member whose job files hang applies its log as fast as any, and a slow one is healthy |
| Judge by the percent that reports already carry | At 2 TB one percent takes minutes, so a working member would look stuck |
| A count of work in each report; stuck after 10 s without a change | Built. It covers hung members |
| A limit on how long a ready majority waits | Built. It covers slow members, and those of 0.3.1, which report no count |

A stuck member first lost its turn, was then "waiting for a turn" and so no longer stuck, and won the turn back by its percent. It now
stays stuck until its count changes, and gets only a turn that nobody else wants.

Copying and switching are now separate turns. They needed no new kind of log entry: a slot still means "copy and switch", as 0.3.1 reads
it, and a second list, which 0.3.1 ignores, means "copy only". A new member under an old leader copies at once and switches in its slot.
The simulator found two members allowed to switch at once in about one seed in 4,000, when a member's kind of turn changed while it held one.

## A build beside a migration

A collection had one checkpoint, so a build waited for a migration that had begun, even a paused one.

| Option | Outcome |
|---|---|
| Discard the migration's copy | Loses hours for a build of minutes |
| Add the index to the migration's scan | The ranges already scanned lack it, and the build would end only with the migration |
| Switch without the index, and build it again | A ready index would become unready, and a unique one could not be enforced |
| Build in the live copy, and give the new copy the index in a second pass | Built, in `35f4c8e`. It costs one more build |

Each job now has a checkpoint of its own, found by the targets that it names, so those of earlier releases still resume.
