# A getMore that may be short or long

**Problem.** Other reads try the network thread, and run again in a pool if they prove long. A cursor cannot be rewound, so every `getMore` counted as long.
An independent, model-run check showed that four reports then stopped every query of over 100 results.

**Decision.** A `getMore` begins in a pool of 16 threads. After about 4,000 ticks, or at work that is long by nature, its thread leaves that pool and waits in
place. It queues a stand-in among the long reads, and goes on while the stand-in holds one of their threads. So their limit, their fair order and their count
of queued requests all stay as they were. A batch that is merely large ends early if the long reads are full, which also keeps waiting replies small.

| Option | Why not |
|---|---|
| A separate pool and nothing more | Reports that do their work in `getMore` would fill it |
| Change pools between documents | One document can take a whole scan to find |
| Let long reads take turns in slices | All of them would hold their memory at once |
| Judge by elapsed time | A cold disk or a busy machine would put a short request behind the reports |

These were weighed by reading, and none was built.
