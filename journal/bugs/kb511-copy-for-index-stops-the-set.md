# KB511: a copy for a unique index went on though the set needed its member

**Found by** an independent, model-run check of the last fix for KB171, which caused it.

**How it showed.** One of three members crashed while another copied a store for a unique index. No collection took a write for 31 s or 48 s, though
the copying member was verified and had the whole log.

**Cause.** A member takes no entries while it copies, and could not tell this order from one that it cannot do without.

**Fix.** The order now says so, in a last field that only a member that has asked gets. That member gives the copy up once it has seen the set commit
nothing for 2 s, and builds the index instead.

**Test.** `StaleDisk.ACopyForAUniqueIndexIsCalledOffWhenTheSetNeedsTheMember` failed without the fix, and the simulator has the path.

**Cost.** Such a crash stops writes for a few seconds, and what was copied is lost.
