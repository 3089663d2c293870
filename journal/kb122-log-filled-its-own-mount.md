# KB122: a log on its own mount grew until writes stopped

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With one member down, the others' logs filled their 1.5 GiB mounts, and never shrank again.

**Cause.** The log stretched to a fifth of the free space under the member's directory, not under `log/`.

**Fix.** It measures its own disk, and keeps less once that is nearly full (KB13).

**Test.** `test_a_log_measures_a_disk_of_its_own`.

**Cost.** None.
