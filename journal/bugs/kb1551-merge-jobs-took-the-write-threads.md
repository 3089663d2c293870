# KB1551 and KB1552: a `$merge` job held a thread of the writes, and could not be paused

**Found by** a model-run tester of the fix for KB1211, which caused them. No release has them.

**How they showed.** Four jobs with a slow `$group` on a member of four threads stopped every update that scans, also under the next leader. A pause of one such job got no answer.

**Cause.** The job ran its pipeline within a step, on the pool of long writes. A `$group` gives nothing until it has read everything, and controls are logged only between steps.

**Fix.** The pipeline runs on eight threads of its own, up to 2 MiB ahead of the job. The job only takes what is ready, and a pause or a stop kills the pipeline.

**Test.** `test_pipelines_that_give_nothing_yet_hold_up_no_write_and_no_pause`.
