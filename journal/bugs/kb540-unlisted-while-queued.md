# KB540: a large `runAsJob` statement was not listed while it waited for a thread

**Found by** an independent, model-run check of the fix for KB445, before its release.

**How it showed.** An `$inc` with 5,000 ids in its filter waited behind slow writes, and its client timed out. `jobs list --all` was empty, the client repeated it, and both attempts ran.

**Cause.** A request was listed when it took its turn. That needs its statements' digests, and large ones are computed in the pool.

**Fix.** A request is listed as soon as the writer admits it, apart from its turn.

**Test.** `test_one_that_waits_for_a_thread_is_listed`.

**Cost.** Two more short locks for each such request.

## A request that has yet to be read or parsed

**Found by** the project itself, by reading, and then reproduced.

**How it showed.** A leader was paused while PyMongo sent an `$inc` with 60,000 ids, and timed out. The leader then answered `listJobs` before it had read the request.
The client repeated it, and both ran, in 20 of 20 rounds on 0.5.1.

**Cause.** Such a request cannot be listed, and a write ran although its client had left.

**Fix.** Right after it lists a request, the leader asks its kernel whether the client has closed the connection. If so, the request ends with nothing changed. If not,
a client that gives up later finds it listed. An unacknowledged write still runs. No round of 20 was wrong.

**Test.** `test_one_whose_client_left_before_it_was_listed_does_not_run`.

**Cost.** One system call for each such request. A program that sends one and closes its connection at once, without `w: 0`, may find that it did not run.

## A request that a proxy holds

A [fence](../design/listing-fence.md) refuses it. The tests are in `test_late_statements.py`.
