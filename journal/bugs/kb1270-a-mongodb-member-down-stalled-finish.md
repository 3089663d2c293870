# KB1270: `finish` waited without end while a member of a MongoDB target was down

An independent, model-run check of 0.6.0 found it. It showed "building indexes".

**Cause.** MongoDB's default `commitQuorum` is every voting member.

**Fix.** The mirror asks for a majority.

**Test.** `test_a_mongodb_target_builds_with_a_member_down` in `tests/e2e/mirrors/test_one_collections_trouble.py`.
