# KB1429 (rank 2). A base that does not fit the archiver's disk stays there, and stops the log from being saved

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

- **Script.** `failed_base_stops_the_log.py` (root, for a tmpfs). It showed in 3 of 3 runs, and the control passed. An earlier version, which looked only at the last moment, showed it in 1 of 2, since a slice sometimes gets through. This was a lead of `streams`.
- **Promises.** AR1 and AR2.
- **Trigger.** The follower that gave the last base stops, so the next base is fetched whole from another member. The disk holds 1.7 bases.
- **What happens.** The failed base's files keep all 25 free MiB, while the log needs under 1 MiB a minute. The archive fell 43 to 54 s behind within a minute, against 1 s in the control. `archive status` still says ok, with an old `latest`.
- **Cause.** `Archiver::KeepBases` (`src/archive/archiver.cc`) calls `RemoveUnusedFiles` only after a base succeeds or expires, and each retry takes another member.
- **Fix.** Let a base leave room for slices, and remove its files when it fails for space.
