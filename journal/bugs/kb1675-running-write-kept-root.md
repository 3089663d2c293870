# KB1675: a write that began just before the pause kept root's pass, and was lost

A model-run test of the fix for [KB1194](kb1194-users-who-pass-mongodbs-block.md) found it. That fix caused it, by removing the refusal of other clients under the mirror's login.
**How it showed.** A slow `update_one` under that login was acknowledged after `finish` had passed, and the target lacked it.

**Cause.** MongoDB decides whether a request passes the block as it begins. The block followed the exchange of `root` at once.

**Fix.** Between the two, `AwaitRootsRequests` lists the login's running requests on every member, and waits for them to end. It leaves out only those that are known not to write documents.
After half of the longest pause the finish fails, and names the request.

**Not chosen.** The old refusal saw only clients that were connected when it looked, so one that connected later had the same race. Killing the requests would leave statements done in part.

**Cost.** A few more round trips to each member before the block, which were not measured.

**Test.** `test_finish_waits_for_a_write_that_began_with_root` in `mirrors/test_shared_login.py`.
