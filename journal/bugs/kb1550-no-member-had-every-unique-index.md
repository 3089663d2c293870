# KB1550: after a disk was replaced, a unique index was on one member of a healthy set

**Found by** a model-run tester of a fix for [KB592](kb592-unique-build-behind-a-paused-one.md). No release had it.

**How it showed.** One unique build was paused on the third member, and another passed it while the second member was slow. The first member's disk was then replaced. No donor had both indexes,
so one of them stayed on a single member, and that member's crash stopped inserts.

**Cause.** That fix let each unique index be on a majority of its own. But an emptied member copies one store, and every rule that mends a set counts the members that have all of them.

**Fix.** It was undone, since a build that waits and says why is the lesser harm. The emptied member could only have built the other index, which takes as long as the outage.

**Test.** `test_a_unique_build_names_the_paused_one_that_it_waits_for` requires the wait again.
