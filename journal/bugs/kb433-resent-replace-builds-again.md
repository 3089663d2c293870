# KB433: a replace that is sent again builds the index again (open)

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A replacement had committed, and waited for its `commitQuorum` when the leader stepped down. The error said to ask again. That
started a second build on every member. No answer was wrong.

**Cause.** After the commit, the request is the same as a deliberate rebuild. `createIndexes` has no retry number to tell the two apart.

**Tried.** Joining a committed index of the same definition mended that case. But it silently left out deliberate rebuilds, and
`test_the_command_line_replaces_and_rebuilds_on_a_set_and_a_fleet` failed. That is worse, so it was undone.

**Fix.** None. The error and the manual now say to ask again without `replace`.

**Test.** `test_a_replace_that_timed_out_is_joined_when_it_is_sent_again` is expected to fail.
