# KB432: a committed unique index waited behind an older build

**Found by** an independent, model-run check of the core.

**How it showed.** A long build was paused for a unique one, and resumed when the leader had finished that. Two slower members of five then left the
unique index at 80%. With one follower dead, no new unique build ended.

**Cause.** Builds that had begun went in order of id.

**Fix.** An index that already refuses duplicates goes first.

**Test.** `AnIndexThatAlreadyRefusesThemIsBuiltBeforeAnOlderOne` failed without the fix.

**Cost.** The older build waits on that member, and goes on buffering.
