# Set version 8

**Problem.** A restore logged one entry for each user, so a failover left some of them changed (KB1368).

| Option | Verdict, by reading |
|---|---|
| Order the entries, so that drops and the caller come last | Built first, and kept for mixed sets. A failover still shows a part |
| A further field in the entry for one user | A member of 0.6.0 would skip it, and have other users than the leader |
| Stage the users in documents, and switch with a last entry | That entry is a new kind too, and staged users need cleaning up |
| A new kind of change, `SetUsers` | Chosen. It needs a new set version |

The store version rises with it, so 0.6.0 refuses a directory that 0.6.1 has opened, as the manual says it does. A member without a vote that still runs 0.6.0 holds the version
back only while the leader hears it (KB1644). Otherwise it gets no entries until it is upgraded.

Two other fixes only add a field that an older member may ignore, and so wait for no version: a drop keeps a reserved name (KB1373), and a rename leaves failed jobs behind
(KB1361). An entry without the field replays as it always did.

**Tests.** `tests/e2e/upgrades/test_rolling_upgrade.py` upgrades the real 0.6.0 under traffic, beside a stream and an archiver, and restores users at each step.
