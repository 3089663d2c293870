# Each set records why it refuses a mirror's data

## The problem

In release 0.6.0 only the target recorded who owned the data. The mirror guessed whose block it saw in the source, and set and lifted blocks with no condition.
An independent, model-run check passed 256 finishes under over 600 random faults. But plain sequences of commands, such as a rehearsal, an abort and a second
move, dropped live data or left two writers. Nearly twenty bugs had this cause.

## The design

A block changes only by compare-and-set on its epoch, and every success and every deletion needs the block to stand.

| Need | Chosen | Not built, and why |
|---|---|---|
| A late block does no harm | A reservation that covers nothing comes first, and the block replaces it | A record of every lifted block grows for ever, and changes how the log replays |
| Release the source without the target | The block is sealed just before the agreement. Anyone may lift it until then | A lease that the seal relies on would make safety depend on clocks |
| Link a way back to its first mirror | It takes the departure's block over, and hands it back if it is given up | The set's id changes with a restore. Setting the old block again needs a request with no condition |
| Know that a copy is not live | The target's block has stood since the start | The record alone travels with dumps |
| Named blocks on MongoDB | One document of holds, with the mode on while any needs it | Turns to pause, as in 0.6.0, forget who relies on the block |
| See that MongoDB's block was lifted and set again | Look in the oplog for a lift since the hold last stood | A change stream cannot tell a way back's writes from an application's |
| A late lift on MongoDB | Record each attempt, and seal nothing while one is unanswered | Writing MongoDB's own record of the mode might give a true condition. It was not tried, since it would change the private state of a user's live server |

[KB1150](../bugs/kb1150-one-block-for-two-mirrors.md) had rejected a list of holders, because a finished mirror would hold the block for good after a lift by hand.
Letting any lift void all holds removes that objection. If the oplog no longer reaches back to a hold, the hold counts only with consent. At first it was void, which was [KB1454](../bugs/kb1454-a-short-oplog-ended-the-way-back.md).

Discarding a way back keeps the old copy, since the new set may have lost or dropped its own by then. The way back's list of collections is kept
under the block's name, because the next way back would otherwise take the collections that it made for another application's.

## Mirrors of release 0.6.0

Their blocks on Underway have the epoch 0, which counts as sealed. On MongoDB a finished mirror gets a hold if the oplog shows no lift since its last checkpoint.
`test_mirrors_of_0_6_0.py` continues, reverses and gives up mirrors that the real binary's commands began.

## What was checked

`test_random_commands.py` runs random commands on three real sets, with kills, late requests and lifts by hand. Its first version was weak: release 0.6.0 failed only one seed of eight. It killed each `run`
before the next command, and its applications only inserted. Now a `run` stays alive through lifts and drops, applications replace, rename and drop collections, finishes are repeated, drops arrive late, and
sets go back to old disks. Release 0.6.0 fails seven seeds of eight, by lost data, two writers or none. This release passed 40 seeds of 40 steps. It moves one database, and no firm.

A review had proposed a pure function and a simulator instead, which would try far more sequences. That was not built, since the decisions depend on what both servers really do. The longer pause was not timed.

The first check's load was run again for four minutes each between MongoDB and Underway, two Underway sets and two MongoDB sets. Under kills, freezes and
step-downs, all 48 finishes left equal sides and one writer.
