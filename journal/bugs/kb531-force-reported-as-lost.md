# KB531: a force that succeeded said that another had won

**Found by** an independent, model-run check of the fixes to members and wrong disks.

**How it showed.** The survivor named first had lost its log. The command failed and listed the old members, but the set was forced as
asked.

**Cause.** A fresh log knows no configuration, so the old one that came with its copy passed for a newly forced one.

**Fix.** Other members count as another request only once the log has an entry of the current epoch.

**Test.** `test_a_force_that_is_asked_of_a_survivor_without_a_log_reports_success`.

**Cost.** None.
