# KB580: one silent name server kept members from connecting

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With the first of two name servers silent, each look-up took 5 s and then succeeded. Open links went on, but no new one was made.
So after a leader's death or a short outage of the network, the set took no write until the name server was mended. `underway status` failed too.

**Cause.** The 1.5 s for a connection began before the look-up, so a good address arrived with no time left. The command line had the same mistake with its 5 s.
Loopback hid it, because a connection there is complete at once.

**Fix.** Members and the command line connect through `tls::Connector`. The timeout starts once the addresses are known. That alone would leave 5 s for
each dial, longer than a new leader has to get its entries through. So the look-up runs on its own thread, and after 200 ms the dial uses the last answer.
It also does so if the look-up fails (see KB632). Numeric addresses take no thread.

**Test.** `test_a_leader_is_replaced_while_the_name_servers_are_silent` and `ConnectorTest`.

**Cost.** A short-lived thread for each look-up. If a member moves while look-ups are slow, its old address is dialled until the new answer arrives.
A process that has just started has no last answer, and waits for its first. On the command line, `connectTimeoutMS` now applies to the connection and to TLS separately.
