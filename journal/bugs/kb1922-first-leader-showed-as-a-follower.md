# KB1922: a set's first leader showed as a follower

**Found by** `test_each_log_that_a_force_gave_up_stays`, which failed twice under load with `NotWritablePrimary`. No release had it.

**Cause.** A leader takes no write until the set version is at least 8, and a new, restored or forced set may begin lower. Raising it takes one more sync, of up to 45 ms on a busy disk.
Meanwhile the leader was readable, so it showed as `SECONDARY` and refused the writes of a client that had waited for it to serve.

**Fix.** A leader that has not yet been readable stays `RECOVERING` until it has applied that version.

**Test.** `test_a_set_of_one_begins_to_serve_as_its_leader`.
