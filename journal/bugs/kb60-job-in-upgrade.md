# KB60: during an upgrade from 0.3.1, a failover left a statement job half done

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The lead passed to a 0.3.1 member during a job. 3,157 of 4,400 documents stayed changed, and the job woke up later, over
newer writes.

**Cause.** Starting a job did not wait for set version 4. Release 0.3.1 carries a job's record and ignores it.

**Fix.** Below set version 4 the statement is refused with nothing changed, even if it asks for a job. Running it without a record, as 0.3.1
did, would leave it half done at a failover too.

**Test.** `OldSetTest.NoJobStartsWhileSomeMemberCouldNotFinishIt`.

**Cost.** No statement past the atomic size runs until the last 0.3 member is upgraded.
