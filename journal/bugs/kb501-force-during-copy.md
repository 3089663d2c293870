# KB501: a force reported failure while its survivors copied the leader

**Found by** an independent, model-run check of the fixes to restores and wrong disks.

**How it showed.** Three members that had lost their logs were forced together. The command failed after 35 s, and each repeat was refused.
The set served after 78 s.

**Cause.** Since the fix of KB412 such survivors copy the new leader, and the force commits only after that. Its deadline was fixed.

**Fix.** The deadline is renewed while there is a leader and a named survivor is copying. Copies that keep failing end the wait, as in
KB454.

**Test.** `Goals.AForceWaitsWhileASurvivorCopiesItsLeader`.

**Cost.** None. The set still waits for the copy, which is the cost of KB412.
