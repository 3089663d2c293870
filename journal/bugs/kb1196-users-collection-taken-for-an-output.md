# KB1196: a collection named like a `$out`'s was dropped

A model-run reading of the manual found it. A collection named `tmp.underway_out.mine` took writes, and the next leader dropped it. A mirror left it out.

Both went by the prefix alone. The name of an unfinished result now ends with that collection's own id, which is chosen in the step that creates it, and a leader drops only a collection whose name has its id. A mirror goes by the whole
form of the name. Refusing the prefix was rejected, since a dump that was taken during a `$out` could then not be restored.

Two things remain. A result that a leader of 0.6.0 left behind is no longer dropped, since nothing tells it from a user's collection. And a user who copies a collection's id into a name of exactly that form still loses that collection, as a
mirror leaves out any name of that form. `test_a_new_leader_drops_no_collection_that_is_merely_named_like_an_output` shows the fix.
