# KB109: the package lacked what its unit and TLS need

**Found by** a model-run reading of the source.

**How it showed.** It was not seen to fail. By systemd's rules, a bare `underway` is looked for in `/usr/local/bin` first.

**Cause.** The unit named no path, and the package depended on neither `procps` nor `ca-certificates`.

**Fix.** The unit is written at installation with the path of its own binary, and the package depends on both.

**Test.** `tests/install.sh` reads the package's dependencies, and starts, reloads and stops a member by each installed unit's own lines and example
settings. No test runs systemd, so the unit's sandbox is not tried.

**Cost.** None.
