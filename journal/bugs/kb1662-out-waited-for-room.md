# KB1662: a `$out` waited without end for room to build its indexes

**Found by** a model-run tester of this release's fixes.

**How it showed.** With 150 MiB free, a `$out` of 5,000 documents onto an indexed collection never ended. Eight of them stopped every other `$out` and `$merge`.

**Cause.** Its indexes are built by a job, and jobs wait for room. The `$out` kept one of eight threads meanwhile.

**Fix.** It fails with error 14031 once the leader's build has waited 10 s for room. Its target stays as it was.

**Test.** `test_an_out_fails_if_its_indexes_find_no_room`.
