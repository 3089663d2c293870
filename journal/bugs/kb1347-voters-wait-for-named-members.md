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

**The argument is a trade-off, and no proof.** An independent, model-run review pointed out that the split needs growth to seven voters under unchanged flags.

**Left to try.** From set version 8, log a pledge not to reach seven until the flags name a newer member, and let only disks with that pledge skip the wait. The old disks of sets that 0.6.0 grew
have no pledge, which answers the table's objection about them. The price is one rolling restart in a growth from three voters to seven.
