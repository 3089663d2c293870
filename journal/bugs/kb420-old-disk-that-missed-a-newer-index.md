# KB420: an old disk is replayed if its member missed a newer unique index

**Found by** an independent, model-run check of the fix for KB414.

**How it showed.** One of three members was late with a unique index. A holder stopped, a client set `prepareUnique` on another index, and the holder
returned on a disk older than the first. It was healthy without that index, so one crash held inserts, as in KB171. Nothing was lost.

**Cause.** The leader knows only the newest unique index's position. Since KB414, it orders no copy for a member whose log never reached that.

**Fix.** The member itself now says that it lacks a unique index, and the leader goes by what the others have (KB171, "Any old disk").

**Rejected.** Skipping the copy only if `shared >= min(unique, ever_matched_)`. A disk that went back a little, and still has the index, would be copied too.

**Test.** `test_a_majority_of_the_members_that_have_caught_up_has_the_index[another index]` failed without the fix.

**Cost.** As in KB171.
