# Silent connections held every thread that greets members

It was a lead of an independent, model-run check of 0.6.0. With 64 connections that sent only the members' first four bytes, a failover took 4 s.

**Cause.** Each held a thread until its time-out, and further connections were closed.

**Fix.** When no thread is free, greetings that are older than half a second are ended, and the member's next try finds room. A flood of new connections can still compete.

**Test.** `test_silent_strangers_do_not_hold_every_thread_that_greets_members` in `tests/e2e/replication/test_peers.py`.
