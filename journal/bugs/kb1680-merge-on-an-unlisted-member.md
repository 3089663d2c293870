# KB1680: `finish` cut short a `$merge` on a delayed member, or beyond a direct connection

A model-run test of the fix for [KB1633](kb1633-finish-cut-a-hidden-members-merge-short.md) found it. **How it showed.** The `$merge` got error 371 after 418 of its 2,000 results.

**Cause.** MongoDB's `hello` leaves out delayed members as well as hidden ones, and a direct URI reached only the leader.

**Fix.** `Members` dials each member of the configuration that the link's topology lacks, and requires the set's name of it. The other way, to refuse a direct URI, would have stopped moves that work today.

**Cost.** A mirror from MongoDB connects to hosts that a direct URI does not name. If they are out of reach, the attempt can take seconds, once a minute during a finish.

**Test.** `test_so_does_it_for_a_merge_that_the_leader_does_not_show[delayed]` and `[direct]` in `mirrors/test_outdated_knowledge.py`.
