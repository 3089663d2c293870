# One judge for every change of members

**Problem.** A configuration counts once it is logged, so one that cannot commit cannot be undone. The guard looked only at changes of voters, and took
every member that answered for one in reach. Three accepted changes stopped a set or a collection (KB1342, KB1343 and KB972).

| Option | Outcome |
|---|---|
| Refuse to remove a member that the leader now uses as a bridge | On paper. It misses a leader that is itself the bridge, and refuses although another bridge exists |
| Refuse any change after which the set is not well | On paper. It blocks repairs, such as raising a priority while a member is down |
| Require a working member that may lead and reaches a working majority within two hops, by the members' link reports | Built first. It failed in the simulator |
| Also require a leader that removes itself to reach a majority directly | **Chosen** |

The simulator now cuts links, kills a member, and then removes, demotes and hides members at random. The set must take writes after each accepted change.
With the third option, 25 of 1,500 seeds failed, some for [another reason](../bugs/kb1344-w-counted-another-history.md). In all seven traces of a stopped
set that were read, the leader had removed itself. Its bridge stopped forwarding as soon as it had logged the removal, which then never committed, while the
leader's heartbeats kept its near followers from an election.

A change that takes away no vote, no working member that may lead, and no needed bridge always passes.

**Cost.** A late report makes a link look broken, so a refusal stands only after it has held for 1.5 s. Setting a voter's priority to 0 waits for a roll call.
