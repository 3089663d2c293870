# KB1426 (rank 3). A flipped bit in a backup's `ORIGIN` passes `restore`, and puts the cluster time decades ahead

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

- **Script.** `damaged_origin_is_trusted.py`. It showed in 2 of 2 runs, and the control passed. This was a lead of `streams`.
- **Promise.** U3 ("`restore` checks every block first").
- **What happens.** `restore` exits 0, and the new set's cluster time is 63 years ahead. A stream that starts at the present time gets error 286. Documents and `$currentDate` were right.
- **Cause.** `Backup::Save` (`src/cli/backup.cc`) leaves `ORIGIN` out of the manifest's checksums, and `OutrankEarlierSets` trusts its second line.
- **Fix.** Put the file's checksum in the manifest.
