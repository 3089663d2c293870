# KB1564: a dropped user read stored values in the errors of jobs

A model-run tester of the fix of KB1201 found it. A member that started without a leader admitted a dropped `readAnyDatabase` user for the status, and
`listJobs` showed it the duplicate keys and `_id`s of aborted builds.

**Cause.** `listJobs` is part of the status, which must answer through any outage, but a job's error quotes documents.

**Fix.** While the member's [users are stale](../design/stale-users.md), a failed job is listed with its code, a fixed text and no details. The holder of the key
still sees all. Refusing the command, or waiting for a leader, would have taken the status away when it is needed most.

**Test.** `test_a_member_without_a_leader_withholds_the_errors_of_jobs` in `tests/e2e/security/test_safe_defaults.py`.

**Cost.** An operator cannot read why a job failed from such a member.
