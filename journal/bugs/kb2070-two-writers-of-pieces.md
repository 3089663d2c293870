# KB2070: two large writes mixed their pieces, and every member stopped

CI found it before any release, once, under the address sanitizer. An independent, model-run check then made it happen in 3 runs of 4.

The log has room for the pieces of one large change at a time, so one thread writes them. A write remembered in a flag that it was on that thread. A new way to pass a full pool of searches moved it
to another thread and left the flag set. Its next large statement then logged pieces among another's. Such a log stops every member that applies it, and again after a restart.

Every move of a write now goes through one function, which records the pool. `PieceWriter` asserts that it is alone, so a like mistake would stop one leader before anything is logged.
`test_batches_of_large_updates_beside_searches_keep_their_pieces_apart` shows it.
