# KB433: a replace that is sent again builds the index again

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A replacement had committed, and waited for its `commitQuorum` when the leader stepped down. The error said to ask again. That
started a second build on every member. No answer was wrong.

**Cause.** After the commit, the request is the same as a deliberate rebuild. `createIndexes` has no retry number to tell the two apart.

**Tried.** Joining a committed index of the same definition mended that case. But it silently left out deliberate rebuilds, and
`test_the_command_line_replaces_and_rebuilds_on_a_set_and_a_fleet` failed. That is worse, so it was undone.

**Fix.** The request joins the committed replacement whenever an equal one cannot have succeeded: one failed on this leader while it waited
for that build, or the request's `commitQuorum` is not yet met. That left a new leader that is first asked after the commit.

**Second fix.** From set version 8, a replacement that waits sets `unanswered` in its job, and a reply of success waits until an entry has cleared that. A late leader that has handed over asks its
successor for that entry. A request joins a job that is still unanswered, under any leader, for an hour after its end. Without that bound, a caller who gave up would cost a rebuild months later.
The entry comes before the reply. In the other order, a crash between them would silently leave out a deliberate rebuild.

A first version took every replacement that a new leader inherited for unanswered. It left out a later, deliberate rebuild (KB821).

**Test.** `test_repeated_replacements.py`.

**Cost.** One more entry for each replacement that waits.

**What no server can tell.** If the reply of success is itself lost on its way, the members have seen the same bytes as when it arrived and a rebuild was then asked for. That request rebuilds.
