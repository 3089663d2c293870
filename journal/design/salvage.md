# Salvage: one sound store from several damaged ones

**The problem** (KB37). A repair and a backup both copy one member's files, and refuse a damaged block. So one bad block on each member left no way
out, though every document was still on two of three members. KB1220 could put such a block on all members at once.

**Options.** Only the last was built. The others were ruled out by reading the code, so they have no numbers.

| Option | Why not |
|---|---|
| Mend a block with another member's bytes | Members flush and compact apart and number their prefixes apart, so no other member has those bytes |
| A running member fetches a range of keys from a peer | It needs both at one position. A member whose apply has met the damage stands still, and the others cannot go back. It is also a new request between members, in the path that must never make things worse |
| Read all members through queries, at one snapshot | A scan ends at the first bad block, it needs a leader, and it loses the records of retries and jobs |
| Bring each store to one position, and then take the union | A patch of a document in a bad block cannot be applied, and it takes a writable copy of each store |
| **One new store, filled from the earliest member onward** | Chosen |

**The design.** `member/salvage.h` makes a new store with the catalog and totals of the earliest store, and puts in the documents that read there.
The shipped applier then replays the log to the next store's position. A patch of an absent document leaves it absent, and any other write makes
it whole. The next store supplies what is still absent. Indexes are made as documents go in, so damage in an index costs nothing. The result is
an ordinary backup, and the members' data is only read.

**Why it is safe.**

- A value comes only from RocksDB's own scan or lookup, which fails if a newer version may lie in a bad block. Reading tables one by one would
  bring back old versions and deleted documents. They only supply the keys to look up.
- The totals follow from the log, whichever documents are present. So the count and the bytes of each collection prove that none is missing.
- Nothing counts the records of sessions. For those, the ranges of keys that did not read must have no key in common across the stores.
- History ids tie each store to the log.

**A wrong guess.** The first test passed before apply knew of absent documents. Its documents were under 64 KiB, so nothing was logged as a patch.

**What it does not do.** The set is restored, and not mended in place, so it costs an outage. A store whose manifest or catalog is damaged gives
nothing.
