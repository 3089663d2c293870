# KB14: work that earlier releases left unbounded (open)

**Found by** the project itself: see [bounded work](bounded-work.md) and [the review](review.md).

**How it shows.** In a format 2 copy that the first release made, one insert with a cluster value of 100 KB and 3,000 tags took a member from
50 to 660 MiB. An oversized insert in a 0.3.1 log is applied whole.

**Cause.** The leader counts a cluster key as 1,024 bytes at most, but such a copy has no limit, and the catalog does not say who has one.

**Fix.** None was tried. Migrating the collection makes a copy with the limit.

**Test.** `test_a_long_cluster_value_is_bounded_in_a_copy_of_the_first_release`, an expected failure.
