# KB184: after an upgrade from 0.4.1, a build scanned documents again

**Found by** the fault suite, with `--older` 0.4.1, `--unaimed`, `--minutes 3` and seed 654047.

**How it showed.** "job 91 went back past a checkpoint". At its first start on 0.5.0, one member could not open a run file of each of two
builds, and scanned 90 and 451 documents again. No answer was wrong. The same run from 0.3.1 and from 0.4.0 passed. Each ran once.

**Cause.** Not found. Either 0.4.1 had deleted files that its checkpoint named, or the fix of KB39 passes over a checkpoint of 0.4.1 that
names no witness, and takes an older one whose runs are gone.

**Fix.** Not tried.

**Test.** None: the project's tests run no older binary.

**Cost.** None.
