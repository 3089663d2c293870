# KB6: in a bulk load the leader takes its own full memtables for a stuck disk

**Found by** the project's own journal. An independent, model-run check found the cause. **It stays open.**

**How it shows.** With one core and memtables of 256 MiB, the lead moves after about 25 s of `underway bench --load-only`.

**Cause.** The load outruns the flushes, RocksDB stops apply for the rest of one flush, and after 2 s the leader yields.

**What was done.** A leader now logs why it yields. Nothing else was tried. Ignoring every write stop would be wrong, since a hung disk under
the store ends in one too. The leader's writes should slow down as flushes fall behind, which KB7 needs as well.
