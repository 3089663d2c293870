# KB1831: a small `$out` failed for lack of room beside a build that had just been admitted

**Found by** a model-run tester. The fix of KB1742 caused it, and it was never released.

**How it showed.** A `$out` whose index needs under 1 MiB got error 14031 after 10 s, with 430 MiB free.

**Cause.** A build is admitted if its estimate fits. Every later one waited until the estimates fitted with a quarter to spare, however small its own was. KB1742's fix made that wait fatal for a `$out`.

**Fix.** A build that needs at most a 64th of the room for jobs does not wait for the claims of others. If the jobs then outgrow their room, they go on one at a time, as before.

**Test.** `test_a_small_out_goes_ahead_of_a_build_that_has_claimed_the_room`.

**Limit.** A larger `$out` still fails while the estimates do not fit, even if the builds would have. Estimates are made before compression.
