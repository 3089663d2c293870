# KB23: four faults that were each seen once

**Found by** the project's own runs. **None was reproduced**, so nothing was changed.

| What was seen | The likely cause | What was run on 0.5.0 |
|---|---|---|
| Wrong revisions in a load run | Two generators on one part ([foreground speed](../design/foreground-speed.md)) | Twelve sessions sent each write on several connections at once, through 27 kills, pauses, wipes and step-downs. All 9,985 answers agreed |
| A failed handover at SIGTERM | One of three faults that were since fixed ([health](../design/health.md)) | 100 SIGTERMs of the leader of five members on four cores, under abandoned writes of 2 MiB. Each had a successor |
| A stack overflow at shutdown | A parked write's retry, since fixed ([handover](../design/handover.md)) | The same 100 stops. Each exited with 0 |
| A restarted member that never listened | Its port was still held, by a run that had been cut off ([migration pauses](../design/migration-pauses.md)) | Each of the 100 was restarted at once on its port, and answered within 0.44 s |

A member whose port is held exits with an error before it touches its directory. The logs of the four cases were not kept, so the causes
stay unproved, and no test can show them.
