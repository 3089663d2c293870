# KB340: a queued Node.js read passed for a retry, and a follower that was cut off answered it

**Found by** an independent, model-run check of the fix for KB270.

**How it showed.** A polling client with `retryReads=false` sent 40 equal `distinct` reads through two connections. About 20 missed its own write.

**Cause.** That fix also took the same read in the same session, next on a connection, for a retry. It guessed that a queued read takes the connection before the
refused one gives up its session. That held for `find`, which was all that had been tried, and not for `distinct` or `runCommand`.

**Fix.** Only a cluster time that the connection was not last given proves a retry. The driver shows one on its third attempt at the latest. A client that does not retry
is answered once the same read has been refused on its connection for 3 s. Other commands get no real cluster time there, which would hide a retry.

**Test.** `test_a_survivor_answers_a_node_client_only_if_it_comes_back_with_a_refused_read`.
In `tests/known/`, `test_equal_reads_of_one_session_get_no_old_data` shows the equal reads in one session that [KB270](kb270-an-old-view-chose-a-cut-off-follower.md) left open.

**Cost.** On a survivor, a direct client that retries fewer than two times must send its first read again after 3 s.

## The end of guessing

Equal reads of a client with an old view still passed for a direct client's retries, so no mark could close the hole. The marks are gone. A member without a leader now answers
this driver only under the read concern `available`, and its refusal names that option. The test is `test_a_survivor_answers_a_node_client_only_if_it_asks_for_old_data`.
