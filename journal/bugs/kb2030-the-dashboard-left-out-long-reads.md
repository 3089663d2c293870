# KB2030: the dashboard's read p99 left out long reads

**Found by** a model-run review of a fleet's daily work.

**How it showed.** The page showed 0.48 ms while half of all reads took over 215 ms. `serverStatus` gave only the histogram of requests that a network thread had answered.

**Fix.** `latencyBuckets` now adds the long reads to the short ones, and likewise the writes. The one older histogram of long requests would not do: it mixes reads with writes, and
counts the second for which an idle change stream waits.

**Test.** `test_latencies_count_long_reads_and_no_wait_of_a_stream` in `test_web.py`.
