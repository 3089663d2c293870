# Cold reads assumed a new kernel and a common file system (KB1955, KB1956, KB1957)

A model-run review of 0.6.1 found all three. None changed an answer.

| Bug | Cause | Fix | Test in `tests/unit/engine/block_reads_test.cc` |
|---|---|---|---|
| KB1955: on Debian 12, a batch read one document at a time | From 2020 to 2024 Linux started no read for a call that `RWF_NOWAIT` refused | A pool's thread asks for the bytes with `POSIX_FADV_WILLNEED` | `ARefusalInAPoolStartsTheDiskOnAKernelThatDoesNot` |
| KB1956: a network thread waited for the disk, and a hang there was not timed | Any file system that rejected `RWF_NOWAIT` was taken for tmpfs | Only tmpfs and ramfs are read at once. Elsewhere `mincore` says whether the bytes are cached | `AFileSystemThatRejectsNoWaitIsNotWaitedFor` |
| KB1957: scans read ahead less than they asked for | The kernel cuts `readahead` to the larger of the device's read-ahead and its largest transfer | The whole is asked for, and then again in pieces of 128 KiB | `ReadAheadIsNotCutShort` |

The tests play those kernels with a seccomp filter on one thread. Nothing was run on Linux 6.1 itself.
