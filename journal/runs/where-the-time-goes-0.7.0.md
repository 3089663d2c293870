# Where the time goes on the way to 0.7.0

These runs are model-run, with [`tools/scale/main_job.py`](../../tools/scale/README.md#the-main-job). [The baseline](where-the-time-goes-0.6.1.md) is release 0.6.1.

## The question

It was written before the run. One machine has one disk, and too little room for five full stores, so it cannot answer it.

With columns for small documents, direct cold reads and the first changes to jobs and to the scheduler, what rate do five machines of 8 cores hold with 50 million
invoices that are mostly not in memory, how far is each job from its limit there, and what is the next bottleneck? Release 0.6.1 takes a turn on the same machines,
since machines differ by up to 2x.
