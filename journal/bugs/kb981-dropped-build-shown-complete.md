# KB981: a dropped build was shown as nearly complete

The fault suite saw a job's progress fall from 98% to 8% across a kill. The others had committed the build, and the client dropped its indexes while this member still scanned.
With no index left, the listing took the job for complete, and with its task still ending, for one that awaits its last sync. The kill took the drop back until the log was replayed, and the true figure showed.
No answer was affected.

A job now counts as awaiting that sync only if its saved progress says that it completed. `RunnerTest.ABuildThatADropCutShortIsNotShownAsNearlyComplete` failed ten times of ten before.
