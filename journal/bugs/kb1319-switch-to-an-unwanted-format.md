# KB1319: a late member switched to a format that was no longer wanted

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** It listed the way back at 98%, and then at 0%.

**Cause.** The switch went by the last plan, which can be older than the catalog.

**Fix.** The switching step checks the catalog itself.

**Tests.** `JobTest.ASwitchToAFormatThatIsNoLongerWantedIsGivenUp`.
