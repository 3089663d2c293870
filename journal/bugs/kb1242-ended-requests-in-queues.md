# KB1242: requests that timed out in a queue stayed in memory

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Behind eight long `$merge`s, each timed-out pipeline of 8 MB stayed, until the member passed 4 GB.

**Cause.** The queued task owned a copy of the pipeline, and the message's charge ended with the reply. Change streams did the same.

**Fix.** The request owns that copy until it replies, and the queue has only a weak pointer.

**Test.** `test_a_request_that_times_out_in_a_queue_frees_its_pipeline`. None covers a stream's pipeline.
