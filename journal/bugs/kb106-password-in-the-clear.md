# KB106: the dashboard took its password in the clear, and two checks of rights were loose

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** Beyond loopback the dashboard needed a password but no TLS. `/metrics` admitted `read` on `admin`, and a refusal of
`controlJob` named the job's database.

**Cause.** Each check was weaker than the manual.

**Fix.** The dashboard needs both, or `--insecure`. `/metrics` needs a role over every database. The refusal names only the job.

**Test.** `test_no_password_is_taken_in_the_clear_beyond_loopback`, `test_metrics_need_a_login_when_the_member_does` and
`test_a_refusal_to_control_a_job_does_not_name_its_database`.

**Cost.** A monitor with only `read` on `admin` needs `readAnyDatabase`, as the manual always said.
