# KB1350: on very slow disks a handover was begun again and again

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** With syncs of 1.8 s, a leader with priority 0 still led after 60 s.

**Cause.** A handover waits for its last entry to commit, and gave up after 1.6 s. The waiting writes were then logged.

**Fix.** A handover to a fitter member does not count that wait, for up to 15 s, unless entries fail to arrive. Later writes could not have committed
sooner.

**Tests.** `Health.AHandoverOutlastsASlowCommit`.
