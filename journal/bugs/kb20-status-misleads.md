# KB20: five figures of status misled

**Found by** the project's own runs. An independent, model-run check of the known issues made each repeatable.

| How it showed | Cause | Fix |
|---|---|---|
| A migration's `percent` stood still while it verified, and `secondsLeft` grew | The comparison had no share | It goes from where the drain ended to 99, and has a pace of its own |
| A member showed `waiting`, or `done` if it was late, was killed, and merged again | The result is complete in the store before it is durable | Until it is durable the phase is `drain`, or `verify` in a migration |
| A statement's `percent` fell after a kill | Replay passes through the statement's earlier records | A member lists statements only once it has caught up |
| The dashboard called a set with a frozen member healthy for 10 s | A round of questions waited for that member twice | Each reply checks when every member last answered `hello`. After 3 s it is unreachable |
| `lastWriteDate` differed by the members' clock skew | Each used its own clock | Members add their time to their gossip, and give the date by the leader's clock |

**What was not done.** A high-water mark for statements would need a write before each listing, and status must not wait for a disk. The time in a
log entry says nothing on an idle set, or after a restart. A share for the comparison below 98 would have moved the documented range of `drain`.

**Test.** `test_true_status.py`, and `test_the_page_does_not_wait_for_a_frozen_member_to_time_out`.

**Cost.** Eight bytes in each gossip message, which earlier releases ignore. Under a leader of an earlier release each member uses its own clock.
