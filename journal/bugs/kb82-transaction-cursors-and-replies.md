# KB82: memory of transactions' cursors and of unread replies

**Found by.** Independent, model-run checks of the guards and of the write path.

**How it showed.** A member passed 3 GiB with 127 cursors of one transaction of 12 MB, or with 182 unread replies to `distinct` or
`findAndModify`.

**Cause.** A cursor keeps its transaction's writes as they were, which no limit counted, and kept them after the transaction's end. Only a
cursor's batches looked at the budget for large messages.

**Fix.** A cursor is charged those writes, and is emptied within a second of its transaction's end. A large reply to `distinct` is refused
while the budget is spent. The size of a `findAndModify`'s reply is unknown until its write is made, so every one is refused once the budget
is passed by 256 MiB.

**Test.** `tests/e2e/test_held_memory.py`.

**Cost.** Cursors that share one copy of the writes are each charged for it. `findAndModify` calls that are already admitted still add their
replies.
