# KB1306: the pieces of a write that a failover cut off stayed in every store

**Found by** an independent, model-run check.

**How it showed.** After the only collection was dropped, each store still took 153 MiB.

**Cause.** Only the writer of the pieces, or the next large write, logged their removal.

**Fix.** Twice a second the leader looks for stored pieces that no writer has, and logs an empty piece. Apply cannot drop them at a new term by itself, since old entries
must replay as they did.

**Test.** `StrayPiecesTest` in `tests/unit/write/disk_room_test.cc`.
