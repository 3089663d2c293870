# KB1153: a finish passed although a force of the target had undone writes

While `finish` compared the sets, the target lost its majority and was forced to a survivor that was behind. `run` took that for a failover, and kept its place in the stream and its
list of compared ranges. `finish` exited with 0, and the target lacked all 50 updates that the healthy source had acknowledged meanwhile. That showed in 2 runs of 2. It did not
show if the survivor was current, or if `run` was restarted after the force.

| Option | Outcome |
|---|---|
| Read the saved checkpoint back, or count writes in the target | Not built. A force can undo just the writes since the last such record |
| Fail only the finish | Not built. The force may also have undone the mirror's block, its epoch or its record's revision |
| End `run` when either set's last force has changed | Chosen, in `19469b71`. A new `run` takes the target over again, and compares everything |

Underway's `hello` gives the random id of its last force as `forceId`. MongoDB adds at least 10,000 to its configuration's version at a force. The source is checked in the pause,
since its stream already fails if a force undid a change that it had given. The target is checked at each listing and just before the sets agree. That adds three requests to the pause,
whose length was not measured again. A set whose members all go back to old disks without a force (KB746) is not noticed.

**Test.** `test_a_force_that_undoes_compared_writes_fails_the_finish`, with both kinds of target. Before the fix, its `finish` exited with 0.
