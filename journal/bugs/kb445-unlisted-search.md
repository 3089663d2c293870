# KB445: a `runAsJob` statement was not listed while it searched

**Found by** an independent, model-run check of clients and drivers.

**How it showed.** The connection of a large `$inc` broke just after it was sent. `jobs list --all` was empty, the client repeated it, and both attempts ran.

**Cause.** A statement got its record only after it had found its matches.

**Fix.** `listJobs` with `all`, and `jobs list`, also show the requests that may run jobs and have not ended. Stopping a statement when its client leaves would miss a break that the
leader does not notice. They have a list of their own, since there is no job yet to await or abort.

**Test.** `test_one_that_is_still_searching_is_listed`.

**Cost.** A program that reads `listJobs` before a repeat must also read `openRequests`.
