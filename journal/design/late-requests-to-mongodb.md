# Requests that reach MongoDB late

## The problem

An Underway target refuses a replaced `run` by its pass. MongoDB has no pass. A model-run check froze a `run`, or held one of its requests, and it then overwrote documents (KB1538), dropped a live
collection (KB1530) or left a view (KB1541) after `finish`. A check before sending helps with none of these, since the delay can come after it.

## The design

A late request either can do nothing, or keeps the finish from passing.

| Request | Chosen | Not built, and why |
|---|---|---|
| Documents and users | A transaction, with the owner's check between its write and its commit. A takeover aborts it through the shared session | Refusing a write whose check is old leaves the delay in the network |
| A change of a collection | It carries the collection's UUID | That alone misses a collection that the next `run` keeps, as after two changes of a validator |
| A drop | A rename to a spare name, the check, and the drop of that name. After a lift by hand it is renamed back | Deleting the documents in transactions takes as long as copying them |
| Any change of the catalog | It is recorded before the check, and sent once. No finish passes while it may take effect, and all definitions are matched again once it is over | Asking for consent whenever one was never answered would follow each kill during a build |

The record names the member's process, the connection and a session that only this request has. The request is over once that process or connection has gone, or once MongoDB lists the
session and the connection is idle. So a killed `run` holds nothing up, and neither does one that froze while it awaited an answer. Only a request that is really missing needs `--accept late-change`.
The requests for MongoDB's block are recorded in the same way.

## What it leaves

A member that is down is not asked, so a request could still arrive there if that same process leads again. A proxy that opens a new connection for a held request also escapes. After a lift by hand,
no finish is left to hold up, so only documents, users and collections are safe then.

Each batch to MongoDB costs two more round trips, and each change of its catalog two majority writes and three reads. On a busy machine, 400 MB were copied to one member in 70.1, 6.7 and 7.6 s before,
and in 26.2, 6.5 and 9.8 s after, taken in turns. That shows no cost beyond the noise.
