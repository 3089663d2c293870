# A leader borrows a unique index that it lacks

**The problem.** Three promises could not all hold. A slow minority holds up no build. A member with priority 0 never leads. And writes go on through any
fault of a minority. Take a leader, a voter with priority 0 and a slow third member. The first two commit a unique index, the leader dies, and only the
third may lead. It could not tell a duplicate, so inserts waited for its build (KB1400). A member that is aside is such a holder too (KB1470).

| Option | Outcome |
|---|---|
| Count only holders that may lead | Built first, in five places. A slow member delayed the build. One that was down still caused the outage, and one of the places was missed |
| Let the holder lead | It breaks the promise of priority 0, and a member that is aside cannot serve its own collection |
| Copy the holder's store | A copy takes time in proportion to the data, and in a set of three nothing commits meanwhile |
| Scan for each key | Each insert would read the collection |
| Ask a holder | Chosen. The five special cases are gone |

**Why an answer is enough.** The leader already judges a key by two things: who had it in the write's snapshot, and who claimed it since, which the overlay
knows. It looks at each such document afresh. Another member cannot read at that snapshot, but any later position of the same term will do. A document that
has the key at the end of the log either claimed it after the snapshot, or had it all along, and then it is in every later answer.

So the write keeps its snapshot while it waits, and blocks a thread of a pool. Parking it would free the thread, but its next snapshot would be newer than the answer.

**Checks.** The lender compares the history of its snapshot, and the version of its keys, with the leader's. It lends nothing of a collection whose writes it
defers. An answer names at most 16 documents for a key. If more have it and none of those still does, the write waits as before.

**Transactions** ask at each statement. Otherwise the commit would find the duplicate and call it a write conflict, and drivers would retry for two minutes.

**Protocol.** Questions have a lane of their own. Older releases refuse it, so no set version is needed.

**Limits.** The leader must reach the holder directly. At most 16 questions are in flight.
