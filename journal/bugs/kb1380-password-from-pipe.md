# KB1380: fleet commands failed if the password file was a pipe

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** With two sets, `--password-file /dev/stdin` failed with "holds no password".

**Cause.** The file was read again for each URI.

**Fix.** `ReadPassword` reads each path once in a process, which also serves the dashboard and a mirror's two URIs.

**Test.** `test_one_password_from_a_pipe_serves_a_fleet` in `tests/e2e/cli/test_cli_input.py`.
