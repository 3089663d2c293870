# KB1154: a mirror stands still beside very frequent `$out`s

One client repeated a `$out` of 3,000 documents without a rest, while a mirror to MongoDB followed. The mirror stood still for up to 5 minutes at a time, and `finish`
had not ended after 10 minutes. That showed once on `88be2b1a` and once on `b7e16344`. It claimed no success, and it showed its lag.

By reading, a round fails if a collection has gone since the listing, and the next step lists again. If matching the target's collections takes longer than each `$out`, every round fails.

It did not show on busier cores, where the client reached 1 to 13 `$out`s a second. Over eight runs of 15 s, to both kinds of target, the lag stayed under 1.2 s, and each finish
afterwards left equal copies. So it has no test that fails every time.

**Fix in 0.6.1.** A failure now belongs to its collection, in a round and among the builds. The others advance, and the checkpoint saves what the failed one
still lacks. `finish` still needs one moment at which every collection is equal, so it waits for as long as the replacements outrun the copy.

**Then.** Once three collections have come and gone during a comparison, one of up to 20,000 documents that has appeared meanwhile no longer holds the pause up. The block stops the program that replaces it, and the pause
copies and compares it. That lengthens the pause. `test_a_small_collection_that_is_always_replaced_holds_up_no_finish` shows it.

**Last.** A larger one was still awaited without end, since a pause that must fail is an outage for nothing. The limit now grows with `--max-pause-seconds`, by 2,000 documents a second. That figure is a cautious choice, and was not measured.
If a collection past the limit has been replaced ten times in a row, and all else is ready, `finish` fails and names it and both remedies. That costs the comparison so far. The test is
`test_a_large_collection_that_is_always_replaced_needs_a_long_pause`. The expected failure before it stopped after 60 replacements, which a loaded machine could use up before the pause.

**Test.** A relay replaces the collection before each read of it: `test_a_collection_that_is_always_replaced_stops_no_other` in
`tests/e2e/mirrors/test_one_collections_trouble.py`.
