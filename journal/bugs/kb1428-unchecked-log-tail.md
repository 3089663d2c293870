# KB1428 (rank 2). `restore` of a `damaged/left-out*` folder turns one flipped bit into a wrong total, with exit code 0

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

- **Script.** `left_out_tail_is_unchecked.py`. It showed in 3 of 3 runs, and the control passed.
- **Promises.** U3 ("`restore` checks every block first") with F13 and F15.
- **Trigger.** After a force, a left-out member returns and saves its data. One bit then flips in `store/log-tail/` of that folder, which may be the only copy of the acknowledged writes that the force undid.
- **What happens.** An invoice of 1000 is restored as 66536, with no error.
- **Cause.** `SaveLogTail` (`src/replica/log_tail.cc`) writes entries without the log's checksums. `Checkpoints::SetAside` writes no manifest, and `Restore::Run` (`src/cli/backup.cc`) skips `Verify` for such a folder. By reading, a missing file of the tail also ends `ApplyLogTail` silently, with the later writes left out.
- **Fix.** Have `SetAside` write a backup's manifest, with the position, and verify it when it is there.
