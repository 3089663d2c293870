# KB1196: a collection named like a `$out`'s was dropped

A model-run reading of the manual found it. A collection named `tmp.underway_out.mine` took writes, and the next leader dropped it. A mirror left it out.

Both went by the prefix alone. Refusing the prefix was rejected, since a dump that was taken during a `$out` could then not be restored.

**The first fix** ended the name with the collection's own id, and dropped only such a collection. A user who copied an id into a name still lost the collection, and a mirror left out every name of that form.

**The fix.** The catalog marks an unfinished result in the step that creates it, and a rename clears the mark. No name is reserved. A leader drops only a marked collection, and so does a failed `$out`.
`listCollections` shows the mark, and a mirror goes by that. Only for a source of 0.6.0, which does not say, does it still go by the name. A member of 0.6.0 ignores the mark, which can only leave a result
undropped, so it needs no set version.

**Tests.** `test_a_new_leader_drops_no_collection_that_is_merely_named_like_an_output` and `test_a_collection_that_is_merely_named_like_an_output_moves`.
