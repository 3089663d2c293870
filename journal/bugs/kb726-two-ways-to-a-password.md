# KB726: `/metrics` took passwords in the clear, and a proxy's clients could create the first user

**Found by** an independent, model-run check of the manual's caveats.

**How it showed.** The manual's line for containers had `--auth --http 0.0.0.0:9217` and no certificate, so a scraper sent a database password
unencrypted. And while a set had no user, any client of a proxy on the leader's machine could make itself the administrator.

**Cause.** The member only warned about the first. For the second it trusted a local address, which every client of such a proxy has.

**Fix.** `serve` refuses those flags without a certificate or `--insecure`. It refuses at the start, because by the time of a request the password
has already travelled. The first user needs a proof of the members' key, from any machine. The only exception is a socket that the kernel says
belongs to the member's own account, which can read the key anyway.

**Not chosen.** Asking that account for the proof too would end `createUser` from a driver for every local script, and gain something only where
a proxy runs with the right to read the key and the data.

**In 0.6.1.** A proxy under the member's own account still let any client in. Now the member finds the processes that hold the client's socket, in `/proc`, and asks
for the key if one of them listens, has accepted a connection, or is connected to another machine on a port that is no member's. So it does if it sees no such process.
Always asking for the key would be exact, but would remove a documented way to create the first user. A relay that is fed through a pipe or by UDP is not recognized.
Counting every named Unix socket and every UDP socket failed: ordinary programs bind those as locks.

**Test.** `test_metrics_take_no_password_in_the_clear_beyond_loopback`, `test_first_user.py` and `PeerAccount`.

**What stays open.** A relay that is fed through a pipe has the account, the descriptors and the bytes of `echo ... | mongosh`, which the manual allows. Who fed the pipe may have exited, or be any number of pipes and
files away. So the member admits both or neither. `tests/known/test_access.py` keeps the case.

**Admitting neither was tried, and undone.** An independent, model-run review proposed always asking for the key. A build that did so passed the expected failure. The Debian package and the manual's deployment would not
notice, since they give `--key-file`, and the demo has no logins. But of the 65 security tests of release 0.6.0, which create their first user as its manual allows, 56 then failed, against 2 without the change.
`underway user create` without `--key-file` would end too, and `tools/pinned_sets.py` uses that. The manual of 0.6.0 already forbids a relay under the member's account, so those who follow it would lose their scripts and gain nothing.
This is a choice for compatibility, not a proof that no fix exists. A release that may break such scripts should always ask for the key, and delete `tls/relays.cc`.
