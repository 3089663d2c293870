# KB1702: a true retry on a young spare connection gets an error

**Found by** a model-run tester of the fix for [KB1632](kb1632-twin-after-a-late-hello.md), which caused it, and which names it as its cost.

**How it showed.** Asynchronous PyMongo with `minPoolSize` retried a write whose connection had gone silent, on a spare connection that was under 25 s old. The write had run once, and the client got a time-out.

**Why it stays open.** The member gets the same bytes at the same times as in KB1632: a connection opens and is answered, a write comes on another, and seconds later an equal write comes on the first. There the second was a
write of its own, whose handshake's reply was delayed on the way. So any rule treats both alike. Undoing that fix lost, since it acknowledges a write that never ran, and this is an error that says that the outcome is unknown.

**Expected failure.** `tests/known/test_spare_connections.py`.
