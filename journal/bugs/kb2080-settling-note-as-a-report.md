# KB2080: a follower's note that it settles was taken for a job report

An independent, model-run check found it before any release. Every handler gets every note, and the job engine decodes whatever it does not know. So during large writes the leader logged
about 50 warnings a second. The engine now passes that note over. `test_a_follower_that_settles_is_not_taken_to_report_on_jobs` shows it.
