# KB222: a wiped member joined a set that its `--members` did not name

**Found by** an independent, model-run check of the core.

**How it showed.** Another set of the same name still listed the member's address. In 5 of 6 wipes the member joined that set, and answered
with its documents.

**Cause.** An empty member has no set id, and followed whichever leader reached it first.

**Fix.** Members send their configuration ahead of each gossip. Until it has a set, a member ignores one of whose voters its `--members` do not
name a majority, and its status says so. For a joiner one voter is enough, since `member add` reports the rest. Being named in a force counts too.

**Test.** `test_an_empty_member_joins_only_the_set_that_it_names`.

**Cost.** One small message more with each gossip. A wiped member whose `--members` are out of date waits until they are corrected. Releases
before 0.5 send no configuration, and are followed as before.
