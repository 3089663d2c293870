# KB1556: one of a unique index's two holders got a turn in place

**Found by** a model-run tester of a fix for [KB592](kb592-unique-build-behind-a-paused-one.md). No release had it.

**How it showed.** A member had one unique index and lacked another, whose job was paused. It stepped aside, and the leader's crash then stopped inserts.

**Cause and fix.** Those of [KB1550](kb1550-no-member-had-every-unique-index.md): the rule for turns protects only members that have every unique index, and that fix is undone. The tester's case then passed.

**Test.** `test_a_unique_build_names_the_paused_one_that_it_waits_for`.
