# KB306: a member that was restored from its own set's backup never caught up

**Found by** an independent, model-run check of the operator's tools. KB247's fix caused it.

**How it showed.** A follower's lost disk was replaced by last night's backup. It stayed out, and said that the set was founded without
that data. Its first advice, to empty the others, deleted the later writes.

**Cause.** A backup did not say which set it came from, and the note claimed more than the member knew.

**Fix.** A backup that a leader has confirmed holds a file, `ORIGIN`, with its set's id and epoch, and `restore` copies it. Within an epoch a set
loses nothing, so the member obeys that set's leader, and logs that it does. In any other case the note says that the set *may* lack the data,
gives the harmless way out first, and says what the other one deletes. The file is outside the manifest, so earlier releases ignore it.

**Test.** `test_a_member_that_is_restored_from_its_own_sets_backup_catches_up`.

**Cost.** One more request for each backup. After a force, or with a backup that an earlier release took, the member must still be emptied.
