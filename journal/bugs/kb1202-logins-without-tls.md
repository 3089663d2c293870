# KB1202: with `--auth` and no certificate, a member listened beyond loopback

It was a documented limit, which a model-run review of 0.6.0 judged an unsafe default. It only warned, although new passwords and all data then travel in the clear.

**Cause.** Only `--http` had the check.

**Fix.** Both addresses need a certificate or `--insecure`, by one check.

**Test.** `test_logins_without_tls_beyond_loopback_need_consent` in `tests/e2e/security/test_safe_defaults.py`.
