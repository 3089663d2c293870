# KB1517: `underway update` ran twice on the word of a deposed leader

A model-run test of the fix for [KB1425](kb1425-command-runs-its-statement-twice.md) found it. **How it showed.** With the operator 100 ms away, the leader stepped down with the statement logged, and the next one committed it. The command ran it again, and undid a payment.

**Cause.** Any member answers `listJobs`. The command's view lagged, so it asked the old leader, which had neither the open request nor its record.

**Fix.** The command lists the open requests, makes a leader's read on the same member, and only then looks for the record there. That read sees every entry that can still commit, but for those of open requests.
Asking `hello` before and after was rejected, since its answer can lag too.

**Test.** `test_nor_on_the_word_of_a_member_that_has_yet_to_apply_it`, whose relay answers as such a member does. The tester's script has the real failover.
