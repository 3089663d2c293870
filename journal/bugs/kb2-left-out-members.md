# KB2: members that a forced set left out take writes as the old set

**Found by** the project's own documents. An independent, model-run check showed it on real processes. **It stays open.**

**How it shows.** Two of three die and the third is forced. The two come back while the third is out of reach, elect a leader and
acknowledge writes, which the forced set never gets.

**Why no server can prevent it.** Take two runs. In both, A and B crash, and restart while they cannot reach C. In the first, C is simply
down. In the second, C was forced meanwhile. A and B have the same disks and get the same messages in both, since the force happened while
they were down and C has sent them nothing since. So they act alike. The first run is a fault of a minority, through which they must
acknowledge writes. So they do in the second too. Nor can the force wait for their consent, since it exists for members that never return.
Only something outside the set, such as stopping them, tells the runs apart.

The same holds for an old directory of a smaller set with its old `--members`. Its run is that of the smaller set after a restart.

**What was done.** Such a member already stopped serving when it reached the forced set, but adding it again destroyed the only copy of those
writes, in silence. Now `LostWrites` holds back the first message that would cut its log or replace its store. It logs which entries the set
lacks, and saves the store and the end of the log in `damaged/left-out`, which `underway restore` takes. If the member's store is replaced
by a copy, it can name only the last of those entries.

**Tests.** `tests/e2e/test_left_out.py`. The open part is an expected failure in `tests/known/test_consensus.py`.

**Cost.** The saved store keeps its disk space until the operator removes it.
