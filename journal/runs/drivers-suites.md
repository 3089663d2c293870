# The suites of PyMongo and Mongoose on 0.6.0

Both ran on `c29d0ad1` and on MongoDB 7.0.34, each with three members, in a network namespace with only loopback. The suites stay outside the project. Only tests that MongoDB passed count.
PyMongo's set-up was changed not to ask for `getCmdLineOpts`. Tests that need fail points were skipped on both servers, and five that dial the default port were left out.

| Suite | MongoDB | Underway |
|---|--:|--:|
| PyMongo 4.18.0 (`8e7ece47f`), 48 files | 1,470 | 1,404 |
| Mongoose 9.14.2 (`8648fa2a6`) | 5,173 | 5,105 |

## What fails

| Cause | PyMongo | Mongoose |
|---|--:|--:|
| **Refused features** | **45** | **67** |
| Geospatial queries and indexes, and hashed indexes | 3 | 50 |
| Capped, time series and clustered collections | 14 | 11 |
| `$listLocalSessions` | 12 | |
| `$where` | 2 | 5 |
| `create` and `createIndexes` in a transaction | 6 | |
| `min` and `max`, `returnKey`, the profiler, `fsync`, the oplog | 8 | |
| A unique text index | | 1 |
| **Differences and limits that the manual lists** | **16** | |
| A `w` larger than the set is refused before the write | 7 | |
| `sort` in `updateOne` and `replaceOne`, and a linearizable `$out`, are accepted | 5 | |
| An exhaust cursor is an ordinary one; a view gives no event | 2 | |
| A transaction's size; its insert creates the collection at once | 2 | |
| **The rest**, which [the manual](../../docs/compatibility.md) has listed since | **5** | **1** |
| KB849: `$out` and `$merge` on a follower | 2 | |
| An unknown stage in a change stream gets error 20, not 40324 | 1 | |
| An unknown stage in an update's pipeline fails its statement, not the command | 1 | |
| A `collMod` that changes nothing gives no `modify` event | 1 | |
| MongoDB's internal operator `$_internalSchemaXor` | | 1 |

Five tests meet KB849 when their client picks a follower, and two of those also need `$listLocalSessions`. A follower would have to pass the writes to the leader under its client's rights, and no
member passes on a client's request today. That was too large for the end of a release. Two races in tests of `watch`, seen earlier, did not recur.

Five tests passed once these were fixed: the words for an unknown stage or modifier, the words and name of a breach of the stable API, and `keyPattern` and `keyValue` for a duplicate in `$merge`.
