# KB1203: failed logins were neither slowed nor limited

It was a documented limit, which a model-run review of 0.6.0 judged an unsafe default. A stranger could guess at full speed, and its lines could fill the log's buffer.

**Cause.** Nothing counted failures, and all lines shared one limit.

**Fix.** `auth::LoginThrottle` counts failures for each machine and user name. After ten, passwords are checked one a second, for drivers and for `/metrics`. The log drops
`refused` and `denied` lines at a quarter of its buffer.

Delaying only the failures limits nothing, since a client can take a missing reply for a failure and leave. Counting by machine alone would let one wrong
password stall every application behind an address, and counting by user alone would let a stranger lock anyone out. Good logins are never counted, so the storm of KB728 is
not slowed.

**Tests.** `test_guesses_are_slowed_and_other_logins_are_not` and `test_a_strangers_lines_crowd_out_no_change` in `tests/e2e/security/test_safe_defaults.py`.

**Cost.** A right password waits a second or more if the same user has just failed ten times from the same machine.
