# KB433: a replace that is sent again builds the index again (narrowed)

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A replacement had committed, and waited for its `commitQuorum` when the leader stepped down. The error said to ask again. That
started a second build on every member. No answer was wrong.

**Cause.** After the commit, the request is the same as a deliberate rebuild. `createIndexes` has no retry number to tell the two apart.

**Tried.** Joining a committed index of the same definition mended that case. But it silently left out deliberate rebuilds, and
`test_the_command_line_replaces_and_rebuilds_on_a_set_and_a_fleet` failed. That is worse, so it was undone.

**Fix.** The request joins the committed replacement whenever an equal one cannot have succeeded: one failed on this leader while it waited
for that build, or the request's `commitQuorum` is not yet met. What remains is a new leader that is first asked after the commit. It cannot know
whether its predecessor answered, and rebuilds. Logging each answer would close that, for a new field in the catalog and another entry.

A first version took every replacement that a new leader inherited for unanswered. It left out a later, deliberate rebuild (KB821).

**Test.** `test_repeated_replacements.py`.

`test_a_replace_that_timed_out_is_joined_under_the_next_leader` is the expected failure for what remains.
