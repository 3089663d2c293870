# KB1197: an archive gave up history whose holder was away

**Found by** a model-run review of the project's own runs.

**How it showed.** The only member with the log that the archiver needed was away for over 20 s. The gap stayed after it returned, unless the archiver was restarted.

**Cause.** After 20 s, doubt was taken for loss.

**Fix.** The archiver still goes on from a new base, since the member may never return. A third thread keeps asking for each such gap, until it is filled or every
member says that the log is lost. Waiting longer lost, since nothing new would be saved meanwhile.

**Test.** `test_an_archiver_fills_a_gap_once_the_holder_of_its_log_returns`.
