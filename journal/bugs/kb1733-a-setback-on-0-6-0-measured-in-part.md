# KB1733: reading from 0.6.0, the archiver measured only part of a setback

**Found by** a model-run tester of the fix for KB1699, of which it is a rest.

**How it showed.** Clocks 10 s fast were put right in an outage of 6 s. A restore to its first 3 s had 37 of 110 acknowledged writes, and exited with 0.

**Cause.** The newest stamp stands in for the set's time, and stands still after a setback. The outage was judged at its first entry alone.

**Fix, limit and test.** Those of [KB1732](kb1732-a-leader-of-0-6-0-hid-a-setback.md).
