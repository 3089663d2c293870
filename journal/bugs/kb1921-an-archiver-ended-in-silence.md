# KB1921: an archiver ended without a message

**Found by** the last checks of release 0.6.1, twice, while members were being paused.

**Cause, probably.** Without TLS, SIGHUP ended `archive run` and `mirror run` with no word. The kernel sends it to a whole process group when that group
loses its parent while one of its processes is stopped. Members take it as a reload, so only the archiver would have ended. The two exits were not repeated, so
this is by reading. SIGPIPE was already ignored, and every error was already printed.

**Fix.** Both go on after SIGHUP, as a member does, and log the signal that stops them and its sender. Every command that runs until it is stopped also logs
any other fatal signal before it dies of it. SIGKILL, real-time signals and a stack overflow still leave no line.

**Test.** `tests/e2e/cli/test_signals.py`.
