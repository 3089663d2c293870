# KB88: `status` and `index verify` passed while a voting member was out of service

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A member's address was answered by a process that called itself something else, or the URI had `directConnection=true`.
The member was left out of the table.

**Cause.** Any server whose `me` differed was taken for an outsider, and a direct connection listed only its own server.

**Fix.** An address that the set lists counts as an unreachable member in both cases.

**Test.** `test_a_member_whose_address_another_process_answers_is_missed`.

**Cost.** `status` and `index verify` fail on a direct connection to a set of several members.
