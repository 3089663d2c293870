# KB672: changes of members wait without end for a joiner that is slower than the writes (open)

**Found by** an independent, model-run check of the fix for KB560, whose cost it is.

**How it showed.** One of three members was dead, and its replacement took 4 s to sync a table, under 5 to 8 MB/s of inserts. After 80 s `member add`
and `member remove` still ran, and had printed nothing. Writes went on. On 0.5.1 both ended after about 70 s.

**Cause.** The vote waits for the joiner to catch up, a removal waits for the vote, and any headway renews the deadline, even if the gap grows.

**Tried.** A silent member was let go ahead of any live joiner. It was then removed, but neither command ended, since each asks for a set in which the joiner
votes. That was undone. Failing once the gap stops shrinking was not tried: it would also fail additions that a burst of writes only delays.
The fix of KB560 stays, since that bug stopped writes.

**Since then.** A dead member is removed ahead of a lagging joiner, and the command fails with the reason once the gap has not shrunk for 30 s. Two ways to give the vote were
weighed by reading, and neither was built. Giving it at once stops writes at the next fault, which was KB560. Slowing the set's writes to the joiner's pace lets one slow machine
hold up a healthy set, and that member would fall behind again with its vote. It needs the operator's consent, and so a new option.

**Slowing the writes was then built, and undone.** While a joiner was far behind, the leader held writes so that they got half of what the joiner applied. It stopped holding them once the joiner had
applied nothing for some time. Each row is one run of the known test, whose joiner takes 4 s to sync a table, on a busy machine.

| Writes wait for a joiner that stands still | Inserts | Longest insert, s | The command |
|---|--:|--:|---|
| Never, as before | 279 | 0.06 | Fails after 30 s |
| Up to 0.25 s | 263 | 0.39 | Fails after 31 s |
| Up to 10 s | 22 | 14.8 | Fails after 37 s |

So a member without a vote nearly stopped a healthy set, which is worse than the bug, and still did not get its vote in time.

**Why the two promises conflict.** If a member applies less than the set writes, its gap grows without bound. Once a majority needs it, the leader must bound that gap by holding writes. So the vote, whenever it
is given, costs either the rate of writes at once, or an outage as long as the gap at the next fault. A refusal that says so is the only outcome that harms no request.

**Tests.** `test_a_dead_member_is_removed_while_its_replacement_lags`, and `tests/known/test_outpaced_joiner.py` for what is open.
