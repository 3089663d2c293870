# KB1334: after a change of certificate authority, the archiver stopped saving

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** After the manual's three steps and a later restart of the members, the archiver refused every certificate, and neither saved nor exited.

**Cause.** A client read its authorities once. SIGHUP ended the archiver.

**Fix.** A new connection reads the file again if the copy is over 5 s old, and keeps that copy if the file is wrong. That also serves mirrors and dashboards.
With TLS, SIGHUP reloads an archiver or a mirror.

**Test.** `test_an_archiver_follows_a_change_of_authority`.
