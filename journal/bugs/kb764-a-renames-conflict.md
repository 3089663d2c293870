# KB764: a rename's conflict failed a statement

Asynchronous drivers hear of a conflict only at the commit. A transaction's branch cannot show one collection under two names, so an insert into a collection
that was renamed since the snapshot threw its conflict again, even when doomed. Another branch of a `Promise.all` then ran twice.

A doomed transaction now gets an empty collection under the new name, with an id and prefixes of its own. That is what its snapshot has there. Running on the
old name was simpler, but `findAndModify` would have shown documents to a user who may have no right to that name.
