# KB103: `mongodump` omitted a committed index that its member was still building

**Found by** an independent, model-run check that followed up the others' leads.

**How it showed.** A dump from a late leader or follower exited 0 without an acknowledged index, even a unique one.

**Cause.** `listIndexes` lists what is ready on that member, and other programs rely on that.

**Fix.** For a client that may be a dump tool, it waits while a committed index of the collection is not ready, and fails retryably after 12 s.
The first fix went by an `appName` that contains `dump`, which a URI can replace. Two more signs need no name. MongoDB's tools all use the Go
driver. And any other tool must read the collections' options, so a connection counts once it has run `listCollections` without `nameOnly`.

**What remains.** A home-made script that asks only for names, or lists indexes on another connection, sends just what an application does
that asks which indexes are ready. That answer is fixed by the design, so no server can tell them apart. `tests/known/test_remaining.py` shows it.

**Test.** `test_tools_go_by_the_committed_definition_on_a_late_leader` and `test_a_dump_tool_of_any_name_waits_for_a_committed_index` in
`tests/e2e/test_index_pairs.py`.

**Cost.** A dump from a member that is far behind with a build fails. So does `listIndexes` there for an application written in Go.

## Any client

A later check found that a default client of the whole set missed an acknowledged index in 96 of 96 listings on a late leader, which breaks P3. Now every leader read waits as a dump does.
A program that polls for readiness uses a secondary read preference or `$indexStats`. The test is in `test_late_listings.py`.

## Still open

Under a secondary read preference a follower still lists only what is ready on it. `test_a_follower_lists_every_committed_index_or_fails` shows it. A backup script can pass `committed: true`.

**Tried, and undone.** Every client was made to wait. The known test then passed. But PyMongo's `index_information()` on a follower whose build was slow raised error 262 after 24 s, with its retry, and
`test_a_leader_read_waits_for_an_acknowledged_index_whoever_asks` failed. The manual of 0.6.0 says that `listIndexes` works on a follower under any preference and lists what is ready there, and programs
poll it for that. A minority that ends a large build minutes after the commit is the usual case, so those programs would fail in plain use.

**Why no answer serves both.** The poller and the backup script send the same bytes to a member in the same state. That member can list the index, leave it out, or not answer with a list. The first tells
the poller that an unfinished index is ready, the second is this bug, and the third takes the documented list away.
