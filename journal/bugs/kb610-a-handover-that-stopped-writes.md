# KB610: a handover from a slow majority stopped all writes

**Found by** a model-run check of why the simulator's trial of slow majorities had been narrowed. An independent reviewer had given the lead.

**How it showed.** The leader of five had long been cut off from two members. One of its followers had a slow disk, and was cut off from the other.
The leader handed over to that other one, and no write was taken for the remaining 29 s of the run. Release 0.5.0 kept its leader, and took 193.

**Cause.** The rule of KB374 counted every member that the successor hears. Those two were past the log's retention, so they voted, and then
acknowledged nothing until they had copied a store.

**Fix.** Members pass on how far each one that they hear has got. One that needs a copy, or over 64 MiB of log, counts only if the successor has
a majority without it meanwhile. The same run then kept its leader, and took 194 writes. A successor that does reach the slow member still takes over, which lets the two catch up.

**Tests.** `SlowMajority.WritesDoNotStopForMembersThatMustCatchUp` and `SlowMajority.MembersPassOnWhatTheyHear`.

The simulator's trial runs under shortened timeouts again, with syncs of 0.12 s there. The failures that had narrowed it were not this bug, since its
successor reaches every member. In those that were traced, one to three slow syncs, or a pause of apply, outlasted a shortened timeout. With syncs of up to 0.27 s,
2 trials in 12,000 still failed: the far members' copies kept failing, and the successor yielded after it had committed nothing for that timeout.
The pauses of apply stay out of the trial.

**Cost.** Gossip has an address and three numbers more for each member, which earlier releases ignore. Beside those, the leader goes by what it last heard itself.
