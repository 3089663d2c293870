# A mirror reads again what has changed

## The problem

The only way in from MongoDB was a dump with writes stopped. `mongodump | mongorestore` moved 32 MB/s here, which is 17 hours for 2 TB. There was no way back, and no way to move one firm.
Public reports against other live copiers are mostly of three kinds: a replayed update meets a document of another moment, a replayed drop or rename meets another collection, or the checkpoint passes work that is not done.

## The design

The mirror replays nothing. A change event only says which `_id` or collection to look at, and the mirror makes the target equal to the source's present.

| Need | Chosen | Not built, and why |
|---|---|---|
| Apply a change | Read the document again by `_id`, and write its bytes | Replaying descriptions changes field order. `updateLookup` reads one document at a time, on the stream's one thread. Images need a change to the source |
| Drops, renames, indexes | List both catalogs, pair collections by UUID, and take the difference | Replaying events needs a barrier for each, and views and users have no events |
| Copy beside changes | Rounds. A changed `_id` in an uncopied range is left to the scan, so no two workers write one document | Copying first needs history for the whole copy, and then has hours of backlog |
| Resume, lost history, comparison | One merge of both sides by `_id`, which writes or reports what differs | Hashes miss which document differs, and the servers share none |
| Tell a difference from a change in flight | It stands only once the stream has passed the time of the read with no event for that `_id`. A duplicate key is judged the same way | A fixed number of retries fails on hot documents |
| A deposed copier | All copiers use the same nine sessions, each with greater transaction numbers, so both servers refuse the older one. Underway's block also has a pass, which covers changes of the catalog | A transaction around each batch would do it on MongoDB, at a cost to every write |
| Write blocks | Part of the catalog. A change puts each covered collection at a new address, which writers already treat as a redefinition | A check at dispatch lets through writes that were in flight |

On MongoDB that fence lapses with the sessions, 30 minutes after the last use, and covers no change of the catalog. Release 0.6.1 added the transactions, and [more](late-requests-to-mongodb.md).

## Following MongoDB

With one stream (`7d405e6`), a backlog of inserts and updates was followed at 52,000 a second from MongoDB 7.0.34, and 212,000 from Underway. MongoDB's stream was the limit: it runs on one thread.
Since the order of events does not matter here, streams can share them by the increment of their cluster time. MongoDB applies that filter before it builds an event.

| Streams | One stream's processor time for each write of the source | All streams' |
|---|--:|--:|
| 1 | 19.3 µs | 19 µs |
| 1, without the projection | 18.4 µs | 18 µs |
| 2 | 12.8 µs | 26 µs |
| 3 | 11.1 µs | 33 µs |
| 4 | 10.4 µs | 42 µs |

Two take most of the gain, and should allow 78,000 a second. One run on a busy machine followed 59,000. The projection was a wrong guess at the cost, and stays because it keeps events small.

## The copy

Into three members of three cores, it ran at 147 MB/s. For each invoice of 1 KB the mirror spent 1.9 µs, MongoDB 4.0 µs, a follower 13 µs and the leader 19 µs, so the leader's cores were the limit.
The mirror's own small requests made the leader pace its batches. With pacing compiled out, the copy took 7.1 s in place of 7.7 s, in one run. So those requests no longer count, though applications' still do.
On a busier machine that gave 10.7 and 12.4 s against 12.7 s for a somewhat older build, which is within the noise. The copy has not been timed into five members, nor on a quiet machine.

## What MongoDB taught

- `min` without `max` leaves out an `_id` of MaxKey, so that one has a range of its own.
- Its write block also stops expiry, waits for open transactions, and can fail with a write conflict that the caller must retry.
