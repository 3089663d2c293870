# KB1573: tokens within split events did not cross the upgrade

**Found by** a model-run tester of the fix for KB1326, which caused it. No release has it.

**How it showed.** A member of 0.6.0 refused a new member's longer token with error 280.

**Cause.** Those tokens were given at any set version.

**Fix.** They wait for set version 8. Until then a resume fails if the event now has too few fragments, and one that splits elsewhere can still lose a field.

**Test.** `test_a_member_of_0_6_0_resumes_within_an_event`.

**Not covered.** Release 0.6.0's token of a last fragment looks like that of an earlier one. If the event no longer splits, a new member cannot tell that nothing is owed, and fails with error 280.

**Why that has no fix.** Take an update that sets 9 MiB. If the lookup finds 9 MiB, the event has two fragments. If the document has grown to just under 16 MiB by then, it fits beside neither the fields
before it nor the description after it, and the event has three. Release 0.6.0 gives the same token for the second fragment of both. Once the document is deleted, nothing tells them apart. Going on would
lose the description in one case, and sending it would repeat it in the other. `tests/known/test_old_events.py` keeps the case.
