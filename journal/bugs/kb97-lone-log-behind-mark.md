# KB97: a set of one served although its mark proved a loss

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** A set of one was killed, and its log lost its synced end, or its volume was not mounted. It led, and reused the lost `_id`s.

**Cause.** Only damage that the scan itself found counted as a loss. A log that fell short of the crash mark just made the member
unverified, and a set of one verifies itself.

**Fix.** Such a member applies what it has and waits for an operator. The mark belongs to an address, so by itself it says nothing about an
empty directory: a new set on a used port must start. A set of one therefore keeps a second mark, named after its directory and set, until it stops
cleanly. If `--members` names others, the set may have grown, so the member asks them first and keeps the proof in `log/BEHIND`.

**Test.** `test_a_set_of_one_that_is_behind_its_mark_waits_for_an_operator`.

**Cost.** A set of one that is killed and then emptied on purpose must be forced. One that is emptied after a clean stop or a reboot still begins anew.
