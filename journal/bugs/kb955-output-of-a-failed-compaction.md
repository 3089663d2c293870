# KB955 and KB780: the rest of the space that deletes could not free

**Found by** a model-run reading of the journal's open ends.

**How it showed.** It was not reproduced. The output of a compaction that RocksDB ran and gave up could stay for six hours, and after a kill the reserve could lack the
last 0.2 s of writes.

**Cause.** RocksDB searches its directory rarely, and only a timer grew the reserve.

**Fix.** A nearly full member has RocksDB search every 5 s, by turning deletions off and on. That also covers compactions with several threads, which
`CompactionRoom::Condition` cannot follow. Apply grows the reserve before it reports a batch.

**Test.** `ATableThatACompactionLeftBehindIsRemoved`, and `test_the_reserve_covers_a_write_once_it_is_acknowledged`.

**Cost.** Apply calls `fallocate` once for each 4 MiB by which the reserve grows.
