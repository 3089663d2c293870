# KB412: members restored from different backups of one log position formed one set

**Found by** an independent, model-run check of the last fixes.

**How it showed.** Two members were restored from backups of two sets, both at position 31. Both served, with different answers, and `underway status` passed.

**Cause.** Both logs began at term 0 and that position, so appends matched. KB247's guard judged only orders to copy.

**Fix.** A leader sends its backup's origin ahead of the append that follows the backup. A restored member with another origin drops that append, keeps its data,
stays out and says so. Earlier releases skip the new message. Two other ways were considered and not tried: moving the position in `restore` would part members
that different releases restored from one backup, and a tag in the set's id would make ids less random.

**What remains.** The check refuses only when it knows both origins, so that it never refuses a correct restore. A backup by a release before 0.5, or from a member
without a leader, has none. Nor is there a check if a connection breaks between the origin and its append, or if the leader was not itself restored.

**Test.** `test_backups_of_one_position_form_a_set_only_if_they_are_of_one_set`.

**Cost.** One comparison for each message sent, and one small message for a restored set's first append.

An independent, model-run check confirmed one remainder, in 3 of 3 runs: with an empty third member, the refused member joins once that one leads.
