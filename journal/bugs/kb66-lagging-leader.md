# KB66: a member that was still applying its backlog won the election, and the set went dark

**Found by** an independent, model-run check of the core.

**How it showed.** The set took no write for 28 to 33 s, while another member was up to date.

**Cause.** Elections look only at logs. A new leader serves nothing until it has applied its term's first entry, and it yielded only if
its apply stopped altogether.

**Fix.** `Leader::YieldIfReplaying`: 0.8 s after another voter has applied that entry, the leader hands over to one that has. Who may win is
unchanged, since the lagging member's log may be the only one that can. Delaying such a candidate as well was left out: after a restart
of the whole set it would have delayed every member. A leader now logs why it yields.

**Test.** `Health.ANewLeaderWithABacklog*`, and the simulator's trial `kCutOffBesideLaggard`.

**Cost.** A second change of leader, about a second after the first, in that case.
