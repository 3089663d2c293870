# KB1154: a mirror stands still beside very frequent `$out`s

This bug is open. One client repeated a `$out` of 3,000 documents without a rest, while a mirror to MongoDB followed. The mirror stood still for up to 5 minutes at a time, and `finish`
had not ended after 10 minutes. That showed once on `88be2b1a` and once on `b7e16344`. It claimed no success, and it showed its lag.

By reading, a round fails if a collection has gone since the listing, and the next step lists again. If matching the target's collections takes longer than each `$out`, every round fails.

It did not show on busier cores, where the client reached 1 to 13 `$out`s a second. Over eight runs of 15 s, to both kinds of target, the lag stayed under 1.2 s, and each finish
afterwards left equal copies. So it has no test that fails every time.
