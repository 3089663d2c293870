# Change streams from the log

**Problem.** Applications need every committed change, once and in order. The log had effects only: no verb, no changed paths, no collection's name,
and one net write for each document of an entry. The options below were compared on paper, and only the chosen ones were built.

**Describing an update.** The leader has both versions, and apply reads neither, so the leader describes it. A plain difference cannot tell
`$set` of a subdocument from `$set` of one field in it, and consumers filter on those paths. Recording paths inside each operator would have left
pipelines needing a difference anyway. So there is one difference, which the operators' tree only tells where to stop. It rebuilds the document whatever
the tree says. Values are offsets into the logged document. MongoDB 7.0 showed three rules that we would have guessed wrongly: `$push` to an empty
array, `$addToSet`, and `$[]` that changes two elements all give the whole array.

**What it costs large documents.** A patch gives the new document only to one who has the old. So a replacement of a large document is now logged
whole, and an update logs its changed values beside the patch.

**Several writes to one document** in a batch or a transaction are logged as superseded writes, which the decoder skips for apply. Giving only the net
change would have hidden states that consumers act on. Refusing a transaction with too many would have broken programs, so past 24 MiB it gave the net change.
Since [KB1212](../bugs/kb1212-net-changes-of-a-large-transaction.md) it logs them ahead.

**Large writes.** A reader meets the commit first. The commit names its first piece and all withdrawn writes, so one pass over the pieces is enough.

**Many streams.** A thousand streams that each test 60,000 events a second would take many cores. Streams share chunks of entries, and each chunk
hashes its events once for each path that a stream tests for equality. One thread moves all waiting streams past the entries that are not theirs.
A filter with no such equality still looks at every event of its namespace.

**Measured** on three cores of a busy machine, with one member and documents of 1 KB, so the figures are rough.

- The first difference compared every field, and took 6.9% of the member's processor time in bulk `$inc` of the last of 22 fields. Skipping the
  bytes that both versions begin with brought that to 3.5%. Such an update then took 9.6 to 10.5 µs, against 9.1 to 9.7 µs in 0.5.2.
- One stream gave a backlog of inserts at 350,000 and 400,000 events a second, to a client that did not decode them. MongoDB 7.0 gave 52,000 and 49,000.
- For 200 generated statements, batches and transactions, both gave the same 542 changes, with the same documents and images. MongoDB gave 10 more
  events that changed nothing, such as for `$unset` of an element that was null. Some paths differed, for `$[]` and for pipelines.
