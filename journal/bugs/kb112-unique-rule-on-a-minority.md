# KB112, KB123, KB124: a unique rule could rest on a minority

**Found by** two independent, model-run testers, of the core and of the operator's tools.

**How it showed.** After `prepareUnique` beside late members, or the removal of members that had a unique index, one crash left no member
with every index that refuses duplicates. Inserts then failed until a build ended.

**Cause.** Only a unique build checked that a majority holds every such index.

**Fix.** `prepareUnique` and a removal check the members' reports too. Each waits 5 s for such a majority, and is then refused.

New and wiped members are in `kb171-member-votes-without-unique-index.md`.

**Test.** `test_a_rule_against_duplicates_never_rests_on_a_minority` in `tests/e2e/test_index_pairs.py`.

**Cost.** Those refusals, with errors 278 and 103. The removal is checked once, before its first step.
