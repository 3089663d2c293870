# KB36: pinned snapshots ended before their time

**Found by.** Independent, model-run checks of the core and of the write path.

**How it showed.** A new snapshot session on a follower that had just returned got 239 from the leader at its second read. And the
seventeenth `pinSnapshot` of a minute dropped the first.

**Cause.** A pin's life counted from when this member applied it, however old the entry was. And members kept only 16 pins for
`pinSnapshot`.

**Fix.** A new session takes only a pin that follows a position which the leader confirmed within the last eight seconds. Members keep 4,096
pins for `pinSnapshot`, and the leader logs at most one each 16 ms, so those of a minute all fit.

**Test.** `tests/e2e/test_pins.py`.

**Cost.** On a member that serves snapshot sessions, one more quorum round and pin every eight seconds. Members of older releases still keep
16.
