# KB1317: an updateMany never ended beside a build that kept failing

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A program asked once a second for a unique index that a duplicate made fail. Another client's `updateMany` of 4 s had not ended after 90 s.

**Cause.** A statement that searches begins again whenever its collection's definition changes, and nothing ever gave it precedence.

**Fix.** After two such restarts, the statement holds back new builds, migrations and `collMod` on its collection until it has ended. Other changes pass those that wait.

**Rejected.** Holding back the markers of running jobs would stall the coordination of every job, and they are finite anyway. Judging the matches again under the new indexes costs
about as much as the statement, so it would lose the same race.

**Test.** `test_an_update_of_many_ends_and_fails_no_change`.

**Cost.** Such a command can wait for as long as one atomic statement takes.
