# KB122: a log on its own mount grew until writes stopped

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With one member down, the others' logs filled their 1.5 GiB mounts, and never shrank again.

**Cause.** The log stretched to a fifth of the free space under the member's directory, not under `log/`.

**Fix.** It measures its own disk, and keeps less once that is nearly full (KB13).

**Test.** `test_a_log_measures_a_disk_of_its_own`.

**Cost.** None.

## The rest: a log that had filled its disk was not trimmed

**Cause.** A write that finds no room is tried again for ever, and a trim waited behind it on the same thread. A trim also kept up to four
segments for recycling, which a segment that must grow cannot use.

**Fix.** Trims run while a write waits for room. Spare segments are removed then, and whenever the disk is nearly full.

**Test.** `test_a_full_log_is_trimmed_once_nobody_needs_it`.

**Cost.** On a nearly full disk segments are not recycled, so syncs of the log are slower.
