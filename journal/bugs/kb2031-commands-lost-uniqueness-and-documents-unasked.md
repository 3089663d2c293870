# KB2031: commands lost uniqueness and documents without asking

**Found by** a model-run review of a fleet's daily work.

**How it showed.** `fleet index replace` without `--unique` took uniqueness from every set. `fleet index create` with a wrong `--expire-after-seconds` erased every invoice.

**Fix.** Every command that changes an index now states its changes, and `fleet/survey.cc` refuses those that lose something unless their flag is given. A fleet is asked on every set before any is changed.

**What remains.** A driver's own `createIndexes`, `dropIndexes` and `collMod` ask nothing, as on MongoDB.

**Test.** `test_a_loss_needs_consent_in_the_older_commands` in `test_fleet_apply.py`.
