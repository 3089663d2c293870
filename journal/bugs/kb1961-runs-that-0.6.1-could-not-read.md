# KB1961: a member of 0.6.1 could not read the runs in a copy of an upgraded member

It was in no release.

**Found by** a model-run review.

**Cause.** A copy of a store includes the runs of its unfinished jobs. On a slow disk a build stored them as planes, and later a migration stored them as dense blocks. Release 0.6.1 took
both for damage, and scanned those documents again. No index was wrong.

**Fix.** A job that starts or resumes before the set has version 9 writes neither.

**Test.** `APortableOneHasOnlyBlocksThatRelease061Reads`.
