# KB1208: the source stayed blocked if `run` and `finish` both died

**Found by** a model-run review of the known limits of release 0.6.0.

Only those two processes kept the pause's limit.

**Fix.** An unsealed block now carries its limit, and an Underway leader lifts it. That needs no new set version: an older member skips the field, and the lift
is an ordinary entry. MongoDB has nobody to do that, and a sealed block must stay, so in those two cases `run` or `abort` is still needed.

**Why no fix exists for those two.** MongoDB's block has no time limit, so a process with its login must lift it, and both have died. The target has no such login, and storing one there would hand it the source.
A sealed block cannot lapse: the source cannot tell a target that was never opened from one that was opened and is cut off, and lifting the block in the second case leaves two writers.

**Test.** `test_the_pause_ends_at_its_limit_if_run_and_finish_both_die` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
