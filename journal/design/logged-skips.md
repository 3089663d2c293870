# Logging that a session has skipped a number

**Problem.** [The doubt about a repeated number](equal-writes.md) lived in one member's memory. After a change of leader or a close, an equal write passed for a retry and was lost (KB121).
And a new leader took every session for one that had skipped, and so refused true retries (KB1292). A review argued that logging the doubt would fail correct programs.

**Design.** A write of an asynchronous driver whose number does not follow the session's stored one logs a skip in the entry of its first results. Any leader refuses a repeat of that number.
It makes two exceptions, which can lose nothing: each earlier attempt on this member lost its connection unanswered, or the write inserts documents with `_id`s.
A repeat of a later number is refused as before, if its first connection shows no failure, but now only if the log confirms a skip.

The skip is a session record of the oldest version with no results, under a number that no statement has. By reading, older members store and expire it, and never use it. A flag in the result's header would have needed a set version.

**Measured,** model-run, with Node.js 7.10.0 and asynchronous PyMongo 4.18.0. Each row sums three runs on three members. Each run had 10 kills of the leader, 10 step-downs and 10 pauses of both followers, over 2 s apart.
Each driver ran five programs of eight sessions, which incremented counters. Two overlapped equal writes: in pairs, and in two loops that share a session. Two awaited every write, with and without an explicit session.
The fifth awaited too, but one write in 20 was refused before it ran. Three runs shared four cores at a time.

| Rule | Acknowledged and lost: Node.js | PyMongo | True retries refused: programs that await | The program whose writes fail |
|---|---|---|---|---|
| Memory only (0.6.0) | 11 | 50 | 0 of 2,305 | 0 of 1,148 |
| Log the skip, and refuse a repeat of that number | 0 | 52 | 0 of 2,301 | 40 of 1,145 |
| Refuse a repeat of any number for the hour after a skip | 0 | 48 | 450 of 2,325 | 494 of 1,138 |
| The second rule, and doubt PyMongo's twins (chosen) | 1 | 1 | 0 of 2,306 | 53 of 1,140 |

No write ran twice. The third rule fails because a crash makes Node.js give up its writes in flight (KB382), so that nearly every session has skipped.

**A wrong belief.** The earlier note says that two writes share a number only after a skip. The 48 losses that no rule on skips touched were the first pair of each session, and needed no fault.
PyMongo takes a session's id only when it first sends, and until then notes with one flag that some write has begun. So all those writes take one number, with no gap.
For this driver a repeat is now doubted in any session if the first connection has carried a later request, which is proof, or is open and the repeat comes within 2 s. A retry after a silence comes later than that.
The price is a true retry whose connection was reset on the client's side only. The runs had no such fault, so its rate was not measured.

**Why it was kept.** Silent losses fell from 61 to 2. Only the program with failing writes paid, with an honest error for one retry in 20.

**What remains.** Both losses were in the two loops, and were not traced. The known way is a write that comes with a later number than the one after its skip, across a change of leader or a close.
The second and third rows show the price of refusing that. By reading, the same holds for PyMongo's twins, and for an equal write whose own connection to the new leader breaks before its refusal.
