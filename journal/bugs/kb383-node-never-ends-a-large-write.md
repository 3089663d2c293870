# KB383: the Node.js driver never ends a large write that it was sending to a failed leader (open)

**Found by** an independent, model-run check of the stock clients.

**How it showed.** An `insertMany` of 10 MB to a leader that froze had no result, error or retry 60 s after that member was back. With TLS, a kill did the same to writes of 100 KB or more.
Neither `timeoutMS` nor `socketTimeoutMS` helped, in one run each.

**Cause.** Driver 7.10 waits for its socket to drain. When it gives the member up, it destroys that socket with no error, so the wait never ends.

**Fix.** None is possible in the server: it is not running when the driver closes the socket, and cannot reach it afterwards.

**Test.** An expected failure, `test_a_large_node_write_outlasts_a_freeze` in `tests/clients/scenarios.py`.
