# KB727: the system's updates of OpenSSL never reached a member

**Found by** an independent, model-run comparison with Debian's change log: the binary held 3.0.19, and Debian had 3.0.22.

**Cause.** Every library was linked statically, and the package did not name this one.

**Fix.** OpenSSL is linked dynamically, and the package depends on `libssl3`.

**Test.** `tests/install.sh` checks the installed binaries and the package's dependencies.
