# KB5: an administrator who was dropped while a member was down could force that member, or back it up

**Found by** the project's own journal. An independent, model-run check showed it on real processes.

**How it showed.** With the other members down, the dropped user logged in to the survivor, forced the set, and was an administrator again.

**Cause.** A survivor that missed the drop is identical to one where there was none, so no password can settle it.

**Fix.** Under `--auth`, `replSetReconfig` with `force`, and `openCheckpoint` on a member that has no leader or has not caught up, also need
`keyProof`: an HMAC by the members' key of the process id and connection id in `hello`. It is good on that one connection, so seeing it in
`currentOp` is of no use. `member force` and `backup` make it from `--key-file`. A login as a special user was considered, but a login that is
confirmed can predate the drop, so the proof belongs to the command.

**Test.** `test_an_administrator_dropped_while_a_member_was_down_cannot_take_it_over`.

**Cost.** Under `--auth`, scripts that force a set or back up a leaderless member must add `--key-file`, and `mongosh` cannot force one.
