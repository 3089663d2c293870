# KB1505: a member whose separate log disk was full exited at every start

A model-run test of the core found it. Release 0.6.0 has it too. **How it showed.** Another program filled the disk of `log/`. The member bore that until it was killed, and then could not start, though it held old log that it could trim.

**Cause.** Each start opens a new segment before anything trims. The log's reserve has no name, so it died with the process.

**Fix.** Such a disk also keeps 4 MiB in a named file. A start removes it, opens its segment, and takes what is left again.
A further spare segment was rejected, since the first start would use it up.

**Test.** `test_a_member_starts_though_the_disk_of_its_log_is_full`.
