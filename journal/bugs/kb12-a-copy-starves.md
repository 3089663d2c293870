# KB12: a copy starved, never ended, or started over

**Known** from the project's own runs, and reproduced by an independent, model-run check.

**How it showed.** With donors' disks capped at 8 MiB/s and busy with reads, 18 MiB of 100 arrived in 65 s. On a link of 5 MB/s, over which the member had
followed 10 MB/s of writes, a copy of 48 MiB had not ended after 90 s. And a copy of any length started over after ten minutes without its donor.

**Cause.** A donor read in small paced pieces, each of which queued behind the requests. Replication compresses the log, and the copy did not.
The receiver's patience and the donor's both had a fixed ceiling.

**Fix.**

- For a member, the read of a chunk yields for 0.25 s. The rest is then read in one piece. That copy now takes 30 s, and clients made 380 reads a second meanwhile.
- The log is compressed as replication does it, for at most half of the time, so a fast link is not held back. That copy now takes 11 s.
- The receiver waits for as long as its files took to fetch, and the donor keeps the checkpoint for as long as it was in use, plus 15 minutes.
  A donor that is removed from the set is not waited for. Starting over is then unavoidable, since no other member has the same files.

The first try read zero bytes at the end of each chunk, which RocksDB reports as an error, and so failed every copy.

**Test.** `WhatIsOverdueOfACheckpointIsReadInOnePiece` in `tests/unit/member/store_machine_test.cc`, `TheLogOfACopyTravelsPacked` in
`tests/unit/replica/replica_test.cc`, and `test_a_long_copy_does_not_wait_for_a_donor_that_was_removed` in `tests/e2e/test_catch_up.py`.
`tests/e2e/test_slow_link.py` has the slow link, with real members.

**Cost.** On a saturated disk, a request can wait about half a second behind a copy's read. A long copy whose donor is gone for good waits longer, unless
that member is removed. A donor keeps an abandoned checkpoint longer. Backups still take only what requests leave, and a donor of an earlier release sends the log uncompressed.
