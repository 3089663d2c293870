# KB1347: after a power cut, three voters wait for members without a vote (open)

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** `--members` named three voters and two remote members without a vote. The remote site was down, the voters rebooted, and no leader was elected.

**Cause.** An unverified member that remembers three voters or fewer waits for everyone in its `--members`.

**Why the wait was kept.** An earlier review called it the price of P6. Take two histories from the same disks. In the first, A, B and C lose power. In the second,
D and E get votes, F and G join, and the set of seven takes writes. The flags still name five of seven, so nothing must be restarted. Then A, B and C, a minority, go back to those disks, out of the
others' reach. They have the same disks, flags and messages in both. If they elect a leader in the first, they answer from old data and split the set in the second, within the promises.
`StaleDisk.ThreeOldDisksWaitForMembersThatHadNoVoteThen` runs the second history.

| Option, by reading | Why it lost |
|---|---|
| Do not wait for a member that the stored configuration lists without a vote | It is the split above |
| Refuse to grow to seven until the flags name a member that is new since then | The manual lets a set grow without restarts, and sets that 0.6.0 grew never promised it |

The wait does not arise if the voters' `--members` name only voters, which the manual now says where it adds a remote site. `tests/known/test_reboot_without_remote_site.py` keeps the case.

**A pledge was proposed, and not built.** An independent, model-run review noted that the split needs growth to seven voters under unchanged flags. It proposed to log a pledge not to reach seven until the flags
name a newer member, and to let only disks with that pledge skip the wait.

That is unsafe wherever the flags lie on the disk that goes back, as the manual's `underway.conf` does in a machine's snapshot. The set keeps its pledge: A, B and C restart with flags that name F, and it grows to seven.
Then those three return to snapshots from before, with the old flags and the pledge. They have the same disks, flags and messages as after the power cut, so they elect a leader and split the set. Today they wait, since even
their old flags name D and E. Nothing that is done after a snapshot can change it, so only a pledge never to reach seven would hold, and the manual allows seven. This is by reading: it is the simulator's test above, with one more field on the old disks.

**For 0.7.0** the argument was read again, and stands: any rule that ends the wait lets three old disks split a set of seven. The note of a waiting member
had offered a way out only if the others had left the set. It now also covers members without a vote, and
`test_rebooted_voters_that_wait_for_a_remote_site_name_a_step_that_works` takes that step.
