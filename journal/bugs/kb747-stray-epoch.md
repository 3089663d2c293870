# KB747: one member's epoch from an earlier set stopped a healthy one

**Found by** an independent, model-run check of the history id. It is also in 0.5.2.

**How it showed.** A set that had been forced was restored from a backup. One member then started on its former directory without the store.
The other two concluded that a force had left them out, and stopped.

**Cause.** The directory agreed with its log, so recovery kept the term. But a fresh log names no set, and members took any term from such a sender.

**Fix.** A member that has a set ignores a later epoch from a sender that names none, outside a force that names them both. A fresh log names its set
only to that set's members, so those that a force left out still stop. When another set's leader calls, it forgets its term under a new nonce, like a log
that was lost, and joins. So terms can fall within a log, and a damaged one takes a term only from the segments after the damage.

Always naming the epoch's set lost, by reading: a force of members without logs draws a new set id, whose leader would refuse its own survivors.

**Tests.** `StrayEpoch.*` and `test_a_forced_sets_directory_without_its_store_does_not_stop_its_restore`.

**Without a leader.** A set that needed every vote, as after all members reboot, waited until that member was emptied. Now the member also forgets its term once a majority of its
`--members`, or all the others, name one other set. One caller is not enough, since that may be a stray member itself. `StrayEpoch.YieldsToASetThatNeedsEveryVoteOnceTheOthersAgree` shows both.
