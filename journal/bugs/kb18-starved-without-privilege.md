# KB18: without `CAP_SYS_NICE`, a job on full cores got no time

**Known** from the project's own manual.

**How it showed.** On one core, two busy programs began just after a build of a million documents did. Without the privilege the build took 53 s.
With the fix it took 1.2 s. Each ran once.

**Cause.** Workers entered Linux's idle class, which a process without that privilege cannot leave. Starved ones were told to end, but first had to
write out what they held, on the 0.3% of a core that the class gets beside one busy thread.

**Fix.** Workers enter the class only if they could leave it. Each round asks the kernel, by taking back one step of niceness on a spare thread.

**Test.** `StarvedOnesLeaveTheIdleClassOrHaveNeverEnteredIt` in `tests/unit/runtime/workers_test.cc`. It replaces a test that required such workers to
wind up, and two others now expect the idle class only with the privilege.

**Cost.** Without the privilege, jobs always run in the usual class, in slices of 0.2 ms, so requests wait longer for a core. That was not measured
again: [job-pacing.md](../design/job-pacing.md) compares the classes. The packaged service has the privilege, and is unchanged.
