# KB1561: a salvage said that nothing was lost, and lacked acknowledged writes

**Found by** a model-run test of KB37's fix, before its release.

**How it showed.** One member was down while two acknowledged 300 inserts. One of those two logs was damaged, and the other was old or had lost its
end. The salvage lacked up to 280 inserts, and exited with 0.

**Cause.** It took a majority of whole logs as proof. But a log that is old or cut short looks whole, which is why the set itself counts such a disk
only in a quorum of every member.

**Fix.** It follows the same rule. Without the whole log of every voter it needs `--accept-data-loss`, and then says that writes may be missing.

**Test.** `test_it_refuses_running_members_too_few_and_two_sets`.

**Cost.** A salvage without one voter's log needs the flag even if nothing is lost.
