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

**Founders that hear nobody: no fix exists.** Take two histories. In the first, A, B and C start for the first time, with empty directories and
`--members A,B,C`. In the second they had a set with a fourth member D, lost their machines, and start in the same way while D is down. Their disks, flags and
messages are the same in both. The manual promises that the first founds a set with no further step, so the second does too. Only a step of consent for every
first start would tell them apart, and that breaks every script that starts a set. `tests/known/test_consensus.py` keeps the case.

**What holds then.** The new set has another id, so D takes nothing from it, `member add` of D fails, and D's data stays. But nothing said so, and `status` was healthy.
Now each founder that hears D's roster says `two sets` and names D, `status` exits 1, and D names the voters as another set's. The new set goes on serving, since one
forgotten member would otherwise stop it at any later time. `test_a_set_that_was_founded_out_of_its_reach_names_it_and_leaves_its_data` shows this, and the way back.

A set of one at `localhost` does not listen first, since only its own machine could hold its data.
