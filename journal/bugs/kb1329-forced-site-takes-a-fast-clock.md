# KB1329: forcing a remote site let one fast clock put the cluster time a day ahead

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Three members without a vote were restarted and forced. The winner's clock was a day ahead, and so were the cluster times from then on.

**Cause.** The forced set's first second came from the clocks of the old voters. The winner had heard none, and used its own.

**Fix.** During a force, the clocks that count are those of the forced voters. Each already sends its clock before its vote.

**Test.** `test_a_forced_remote_site_follows_the_majority_of_its_clocks`.
