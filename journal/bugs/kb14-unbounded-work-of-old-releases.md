# KB14: work that earlier releases left unbounded

**Found by** the project itself: see [bounded work](../design/bounded-work.md) and [the review](../runs/review.md).

**A format 2 copy of the first release.** One insert with a cluster value of 100 KB and 3,000 tags took a member from 50 to 660 MiB. The
leader counted a cluster key as 1,024 bytes at most, but such a copy has no limit, and the catalog does not say who has one. It now
takes the limit from its own copy, and refuses that insert. That missed a set in which only a follower has such a copy, as after it slept through a migration and its reversal.
So each member now tells the others the newest collection that it keeps so. One that has not said may have any, and the leader then counts a long value in full.
Converting the copy at a start was weighed and left: the runs and tables of a build can be ahead of the store, and would keep the old keys.

**A legal `insertMany` of 3.5 MB.** It once took 2 GB. The same 48 documents now take a member to 761 MiB (one run, default settings),
within what the manual states. Nothing was changed for it.

**An oversized insert in a 0.3.1 log** was applied whole. A document with 60 MB of entries in each of 4 indexes took 870 MiB to replay,
and with 8 indexes 1,324 MiB. Release 0.3.1 itself took 1,011 and 1,481 MiB to write them. Writing the batch in parts of 16 MiB was tried:
the four indexes of the test below took 378 MiB instead of 590. It was not kept, since it bounds nothing. The memtables still hold every entry, and are flushed only between
steps, because the disk must never hold part of one. Apply now [gives those indexes up](../design/measured-steps.md) on that member, and a job builds
them again. The price is that a unique index can be missing on every member at once, so that writes which need it wait for the build.

**Test.** `tests/e2e/test_write_memory.py`: `test_a_long_cluster_value_is_bounded_in_a_copy_of_the_first_release` and the one after it. The old log is in
`tests/e2e/limits/test_old_costly_entries.py`.

**Cost.** In such a copy, a document whose entries repeat a long cluster value past 64 MiB is refused until the collection is migrated. It is also refused
in any set while a member runs a release before 0.5, or has been down since the leader started.
