# Cluster times that follow the clock

**Problem.** A cluster time was the second of the set's founding plus a position, so two writes 20 s apart had the same seconds. Change streams
start at a time that users compute from a clock, and a restore names one. Entries had wall times, but they were read before the sequencer, from
one member's clock, and so could fall.

**Options for the time.** These were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Keep the old time, and index wall times | Consumers decode the seconds from tokens and compare them with clocks |
| Seconds, and the low 32 bits of the position | The count wraps every 20 hours at peak, and passes the 2³¹ that MongoDB never does |
| An entry that raises the base each second | A reader that starts in the middle of the log must first find the last such entry |
| A counter apart from positions | Every wait, pin and outcome would carry a time beside its position |
| **Each entry ends with its wall time and its base** | Chosen. It costs 16 bytes an entry |

The sequencer does not know an entry's position before it proposes it, since consensus adds entries of its own. So the stamp holds the base, and
the time is the base plus the position. One entry then gives its own time. The stamp is appended under the sequencer's lock, so the rest can still be
encoded outside it. The store records the last stamp, which is how times keep rising through restarts, copies and restores.

**Whose clock.** A time that never falls makes one fast reading permanent. So stamps use the time that a majority have reached. The offsets that members
already gossiped were relative to the receiver's wall clock: had that jumped, every other clock would have seemed to jump with it until the next
gossip. They are now kept against the steady clock. A reading is late by the network's delay, so within half a second the leader's own clock is used,
which keeps stamps exact to the millisecond where clocks agree.

**Idle sets** log a tick each second. A read `atClusterTime` of the last write used to work for as long as nothing else was written. It still does,
because apply remembers the last entry that was not a tick.
