# What a mirror may believe about its two sets

`finish` relied on what `run` had once read or written, until a change stream said otherwise. A rollback, a return to old disks and a restore from files have no
event. Model-run checks showed a false success or a deleted copy for each (KB1254, KB1191, KB1192).

| Option | Outcome |
|---|---|
| Check the set's id before each drop, as 0.6.0 did | A set on old files keeps its id |
| Rely on the stream's resume token | The listing and the copy use other connections, and can act before the stream fails |
| A bare count in each set | It misses a return to a moment between a round's writes and the next count |
| Compare everything again after any new connection | It is sound, but a comparison of hours would never outlast ordinary failovers |
| A count, and the round again if the count's own connection has changed | Chosen |

Only the first and the last were run. The others were rejected by reasoning.

No set goes back without breaking its connections, unless it is forced. So `Witness` checks the set's id, its force and the count before any new connection is
used. After a round that did work, it raises the count in both sets, by an update that matches only if the old count is still there. If its own connection has
changed since the round began, the round is done again. Ranges move only after that. Builds and the pause's last listing are confirmed in the same way.

A rollback on MongoDB loses nothing that a majority had, so the count does not show it. There the fault was to read what no majority had. `LeadersTerm` follows
a listing with a linearizable read, and requires the same `electionId` before and after.

The cost is one majority write in each set for each round that did work, and two reads for each new connection. The source now gets writes from a mirror, in
`admin.underway_mirror_counts`. A set that refuses them for lack of space is let off, so that data can still leave it. A restarted `run` knows the source's
count only as of its last checkpoint, which is about half a second old.
