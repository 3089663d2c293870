# KB1516: `underway update` ran twice once the list of jobs had forgotten it

A model-run test of the fix for [KB1425](kb1425-command-runs-its-statement-twice.md) found it. **How it showed.** The operator's link was down for 3 s, while an application ran 1,400 small statements with `runAsJob`. The command ran its statement again.

**Cause.** It took a list that had dropped its oldest entries for a whole one.

**Fix.** If the list has forgotten a job that is newer than the command, the command exits with 1 and says so. The reply now carries that id too, since the job with the mark may be in a database that the user cannot see.

**Test.** `test_nor_once_the_list_has_forgotten_it`.
