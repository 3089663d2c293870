# KB441: a repeated statement overtook its first attempt

**Found by** an independent, model-run check of clients and drivers.

**How it showed.** A connection broke during a `deleteMany` that ran as a job. The client's repeat was acknowledged, and it loaded new documents. The first attempt was still
walking its `_id`s, and deleted them.

**Cause.** A repeat waited only for a job from an earlier leader.

**Fix.** A request that may run a job takes a turn when it reaches the writer, and keeps it until it ends. The same statement on the same collection waits for
earlier turns. Waiting only for listed jobs would miss a first attempt that is still looking for its matches.

**Test.** `test_a_repeat_does_not_overtake_the_first_attempt`.

**Cost.** Identical `runAsJob` statements run one at a time, even from different clients, with up to 10 ms between them. Four clients of one such statement got 91 a second, against 1,527 on 0.5.0. Every `updateMany` and `deleteMany` takes one more short lock.

**Left as it was.** As on MongoDB, a write whose connection broke may still take effect after other statements of its client.

## A write whose client has left

**Found by** an independent, model-run check of 0.6.0, which counted that remainder as lost data.

**Fix.** Once a write's connection has closed, none of its further statements is logged. The error is retryable, so a retry runs the rest. A write with `w: 0` still runs, and so does one with `runAsJob`, of which the list of jobs tells.

**Test.** `test_a_write_whose_connection_has_closed_runs_only_if_it_wants_no_reply`.

**Cost.** A client that closes its sending side and then waits for a write's reply gets error 262. No stock driver does that.

**Still open.** A write that arrives without the close, as from a proxy, equals a new write of another client. `tests/known/test_node_driver.py` shows it.
