# KB1296: the later errors of a large batch lost their details

**Found by** an independent, model-run check of 0.6.0. Of 5,000 duplicates, 858 had no `keyValue` and no message.

**Cause.** A request kept 1 MiB of errors whole.

**Fix.** It keeps them while its reply stays within 16 MiB, the size of a document, and the manual lists that limit. Without any limit, one batch could take 1.2 GB.

**Test.** `test_every_error_of_a_large_batch_names_its_key`.

**Cost.** A failing batch can hold up to 16 MiB, and a retryable one logs as much.
