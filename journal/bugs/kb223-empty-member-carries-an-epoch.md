# KB223: an empty member carried another set's forced epoch into its own set

**Found by** an independent, model-run check of the core.

**How it showed.** An address in an old `--members` had gone to a set of the same name, which was once forced. After one member lost its
disk, every member of its set said "the set was forced", and none led again.

**Cause.** The empty member asked that address for a vote and entered the term of the answer. Its own set then took that term from it.

**Fix.** A member without a set takes a term only from a set that lists it and that its `--members` name (KB222), or while it is being forced.

**Test.** `test_an_empty_member_does_not_take_the_term_of_another_set_that_was_forced`.

**Cost.** None.
