# KB1236: four slow statements stopped small batches everywhere

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Beside four searching `deleteMany`s, an `insertMany` of 100 small documents had no answer in 30 s.

**Cause.** Every write that outgrew its network thread queued in one pool, whose threads the searches kept.

**Fix.** A write goes to a second pool until one of its statements needs a plan. So do a transaction's inserts and its commit.

**Test.** `test_small_batches_pass_long_statements`.

**Cost.** Twice as many long writes can run at once.

**Left.** A batch of short statements that each need a plan still queues with the searches, as does a transaction's batch of updates or deletes.
