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
