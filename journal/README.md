# Journal

`design/` has one note for each design decision, with what was tried. `bugs/` has one note for each bug, and `runs/` has measurements and reviews.

## Design notes

- [Applying before the member's own sync](design/apply-before-sync.md)
- [Applying the log on several threads](design/apply.md)
- [Bounding the work of one document](design/bounded-work.md)
- [Making a build cheaper and quieter](design/build-speed.md)
- [Building an index from columns](design/building-from-columns.md)
- [Catching up by copy: the decisions](design/catch-up.md)
- [Changing the members' key](design/changing-the-key.md)
- [Cluster times that follow the clock](design/cluster-time.md)
- [Column files](design/column-files.md)
- [Consensus: the decisions](design/consensus.md)
- [Comparing answers with MongoDB's](design/differential-testing.md)
- [Finding what a disk can move](design/disk-capacity.md)
- [epoll or io_uring](design/epoll-or-io-uring.md)
- [Sums that do not depend on the scan](design/exact-sums.md)
- [The first version](design/first-version.md)
- [Making requests cheap](design/foreground-speed.md)
- [Handing over without an error](design/handover.md)
- [Health means progress](design/health.md)
- [Replacing an index](design/index-replacement.md)
- [Coordinating jobs by state, not by events](design/job-coordination.md)
- [The job engine](design/job-engine.md)
- [Pacing a job](design/job-pacing.md)
- [The key encoding](design/key-encoding.md)
- [Keeping large requests out of the way](design/large-requests.md)
- [Checking every answer at full speed](design/load-generator.md)
- [What a log entry carries](design/log-contents.md)
- [The log: the decisions](design/log.md)
- [Logins without a leader](design/logins-without-a-leader.md)
- [One collection for each firm](design/many-collections.md)
- [Which mechanisms still gain](design/mechanisms.md)
- [What a migration spends on a document](design/migration-cost.md)
- [Migrating a set in one turn's time](design/migration-design.md)
- [What requests noticed during a migration](design/migration-pauses.md)
- [What limits a migration under traffic](design/migration-under-traffic.md)
- [Pushing back](design/overload.md)
- [The query planner](design/query-planner.md)
- [Counting shapes of query](design/query-shapes.md)
- [Query speed](design/query-speed.md)
- [Serving requests in rounds](design/request-rounds.md)
- [Debian's RocksDB or the newest](design/rocksdb-version.md)
- [Serving requests](design/serving-requests.md)
- [Buffering every write, or only those behind the scan](design/side-buffer-skipping.md)
- [A build on small, busy machines](design/small-machines.md)
- [Statements past the atomic size](design/statement-jobs.md)
- [Tuning the store](design/storage-tuning.md)
- [A job on a disk that the log shares](design/sync-feedback.md)
- [Transactions](design/transactions.md)
- [Ordering concurrent writes](design/write-path.md)
