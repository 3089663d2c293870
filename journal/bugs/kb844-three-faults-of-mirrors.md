# KB844, KB845 and KB846: three faults of mirrors

**Found by** an independent, model-run check, before their release.

| | Fault | Fix |
|---|---|---|
| KB844 | `finish` exited with 0 for the target's last mirror, when the next one's `run` had failed or not begun | A finished mirror passes again only if its blocks still stand, and no other can be meant |
| KB845 | Data that had left a set could be mirrored from it again, and so got two writers | Another mirror's block in the source is an obstacle, and fails the finish |
| KB846 | A TTL index that only the target had deleted a moved firm | It is an obstacle, and fails the finish |

**Tests.** `test_finish_does_not_pass_on_the_strength_of_an_earlier_move`, `test_a_firm_cannot_leave_one_set_for_two` and `test_check_finds_what_a_shared_collection_lacks_or_has`.
