# Telling a retry from an equal write

**Problem.** Node.js and asynchronous PyMongo give overlapping writes of a session one `txnNumber`. If they were equal in every byte, all were acknowledged and one ran:
10 and 1 with Node.js, 20 and 2 with PyMongo ([KB121](../bugs/kb121-two-writes-one-number.md)). That note proves that no server can *succeed* both for such a write and for a true retry.
An independent, model-run check saw that a server can *fail* the ambiguous one.

| Option | Equal writes | A true retry whose first connection looks open |
|---|---|---|
| Take every repeat for a retry (0.5.2) | 10 acknowledged, 1 ran | 5 of 5 get their reply |
| Refuse a repeat while the first connection is open (the check's sketch, never on the main line) | 1 and 1 | 0 of 5 |
| Probe that connection with TCP keep-alive | Not built | A proxy answers the probe, and each doubt takes seconds |
| Refuse it only in a session that has skipped a number (chosen) | 1 and 1 | 5 of 5 |

**Why a skip.** Each write takes a new number, as the drivers' specification demands. If two send the same one, then some number was never sent. The first note dismissed this because
a write that fails before it is sent also leaves a gap. But a false gap only falls back to the second row, and a program that awaits its writes hardly ever leaves one. A session that a member sees
for the first time, past number 1, counts as having skipped. The doubt lasts ten minutes, since the shared number need not be the one right after the gap.

A skip alone proved too narrow a sign, and [KB762](../bugs/kb762-retry-takes-the-next-number.md) added another.

**In doubt.** A repeat passes if the first attempt was told to retry, or its connection has closed, for which it waits 1 s. It fails at once if that connection has carried a later request, which proves
that the reply arrived. The error is 117 with `NoWritesPerformed`, so a driver that was truly retrying reports its first, honest error.

**What remained in 0.6.0.** A change of leader, or a close of the first connection, between two equal writes. The member then sees exactly a retry.
Logging the doubt with the result would let later leaders refuse such a repeat. That was designed and not built. Even its narrowest form, which doubts only a write whose stored
predecessor shows a skip, refuses a true retry whose first connection is dead: any write that failed before it arrived leaves the same skip. Such a retry must get its reply, and
programs that await their writes would pay for those that do not. That was a guess at the price, and [it was later measured](logged-skips.md).

**Cost.** One hash-table entry and one of 32 locks for each numbered write of those drivers. The table keeps the last 224,000 to 448,000 sessions.
