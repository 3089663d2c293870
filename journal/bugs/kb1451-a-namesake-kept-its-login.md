# KB1451: a dropped user's login to the target got its namesake's rights

A model-run check of the first fixes for 0.6.1 found it. The source dropped a user and made it again between two listings.

**Cause.** The fix of KB1274 took that for a change in place.

**Fix.** The record has checksums of each user's UUID in both sets. If only the source's has changed, the copy is dropped first.

**Test.** `test_a_user_that_is_made_again_is_another_in_the_target` in `tests/e2e/mirrors/test_mirrored_users.py`.
