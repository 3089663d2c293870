# KB1339: emptied voters founded a new set beside members with all the data

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Three voters came back empty beside two running members without a vote. They founded an empty set, a running client counted 0 of
1,000 invoices, and `status` said healthy.

**Cause.** A founding asked only the seeds. Other members sent their rosters, but those never reached consensus.

**Fix.** Rosters now reach `raft::Node`. A member without a set neither stands nor votes for a founding while a member outside its seeds holds a set
that those seeds name a majority of. The veto names its sender, allows a force, and ends when the holder is emptied or has been silent for 30 s, so
that a restart of the holder does not end it. Founders listen for a second first.

**Tests.** `founding_test.cc`, `test_emptied_voters_found_no_second_set`, and the simulator's `CheckChangesOfMembers`.

**Cost.** The first start of a set, or of a restored one, takes a second longer.

**Not covered.** Founders that hear nobody cannot tell a disaster from a first start. A set of one at `localhost` does not listen first, since only
its own machine could hold its data.
