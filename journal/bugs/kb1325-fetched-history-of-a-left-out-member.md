# KB1325: a healthy member streamed changes that a force had undone

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A member that a force had left out was added again with its directory. Before its copy ended, another member fetched history from it, and a
stream gave 20 inserts that the set does not have.

**Cause.** A request for history named only the set, whose id a force keeps.

**Fix.** A new request of the copy lane returns entries of one history id, and that id. The receiver keeps those for which its own store has the same id. A source
of another history counts as one that lacks the entries. Release 0.6.0 refuses the request, and is then asked in the old way only while it serves in the present term.

**Test.** `test_a_stream_gives_no_change_that_a_force_has_undone`.

**Cost.** A fetch ends at each term's end, and takes one more round trip to a member of 0.6.0.
