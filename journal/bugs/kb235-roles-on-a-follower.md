# KB235: the next follower read was judged by a user's old roles

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** On a healthy set, about one read in a hundred was refused after a grant, or answered after a revocation.

**Cause.** A follower judges by its own copy of the users, and the change was acknowledged once a majority had logged it.

**Fix.** A change of a user also waits until each follower that the leader lists as a secondary has applied it, for at most 5 s. Asking the
leader at each read would have ended the point of follower reads. A follower that is cut off still has the old roles, and the old data.

**Test.** `tests/e2e/test_rights_in_time.py`: `test_a_change_of_roles_waits_for_each_follower_that_serves_reads`.

**Cost.** Such a change takes 2 s if a follower has just stopped answering.
