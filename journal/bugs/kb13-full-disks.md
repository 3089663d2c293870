# KB13: plain inserts that filled the disks put every member in an exit loop

**Found by** the project's own documents, and shown by an independent, model-run check. Another found that idle cursors of sorts could fill a disk too.

**How it showed.** Three members with 800 MiB each exited at about 705 MB of inserts, and again at each start. A `drop` could not free the space.

**Cause.** Nothing refused writes as the disk filled, and a failed flush or compaction stops a member.

**Fix.** Five times a second each member compares its free space with what it needs: its memtables twice, level 0, up to 2 GiB of the levels below, what
it has yet to apply, the writes under way, and 32 MiB. Before it runs short it trims its log, and then empties the files of sorts. It gossips whether it is
still short. Once those with room are no majority, the leader refuses inserts and updates, after looking up a retry's earlier result.
Skipping compactions that do not fit was rejected: a drop frees level 0 by a compaction, which would be skipped too.

**Test.** `test_a_majority_that_is_short_of_space_takes_only_reads_deletes_and_drops`, and `TemporaryFileTest`.

**Cost.** A store of under 2 GiB can use about half of its disk, and a large one leaves 2 to 6 GiB, by this rule. Each statement reads one atomic flag.

## Where the reserve makes no room

A reserve file later covered a minority and other programs, but not a file system that cannot preallocate, or on which freeing makes no room. There a failed flush still
stopped the member, at each start.

**Fix.** While a member runs, a flush's table and the manifest wait for room, and try four times a second. A stop ends the wait, and the log is replayed.

**Test.** `tests/e2e/disks/test_flush_without_reserve.py`.

## At a sync, and as the store opens

A file system that reports the lack only at a sync has lost the bytes, and the member exited. So did one that could not write a manifest as it opened the store.

**Fix.** Either now starts the program again, as damage does, at most every 0.4 s. Recovery replays the log, and so brings the lost bytes back. A stop signal is looked for before each try.
Waiting inside the open was rejected: no signal is handled there, and the port would accept connections that nobody answers.

**Test.** The last three tests of `tests/e2e/disks/test_flush_without_reserve.py`.

**Cost.** While every sync fails so, the member keeps joining and leaving its set, as it did under the packaged service.
