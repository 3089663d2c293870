# KB118: `findAndModify` and `updateOne` refused `sort: {$natural: ±1}`

**Found by** an independent, model-run check of the clients.

**How it showed.** Error 16410, which blamed a field's name. `find` and transactions took the same sort.

**Cause.** `Selection` made a sort key from any sort, to compare its plan's documents with those that others write meanwhile.

**Fix.** For `$natural` it compares their document keys.

**Test.** `SelectionTest.ASortMayBeNatural`. **Cost.** None.
