# KB1403 (rank 3). One idle cursor on one follower stops a migration in place on every member

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

- **What happens.** In a set of three, a follower with an open cursor, on any collection, gets the turn and waits for the cursor. It keeps the turn, so the others say "waiting for this member's turn". After 90 s no majority had
  migrated, and in one run no member. By reading it lasts as long as the cursor, which is 10 minutes if idle, and up to 12 hours for a slow export.
- **Promise.** M6: "The others pass a down, full or stuck member after 10 to 20 s, either way." MP6 lets only that member wait. This is lead 5 of `builds/FINDS.md`.
- **Cause.** `DecideAside` (`src/coordinator/aside.cc`) takes a turn back only when its holder no longer wants it. `StepAside::AwaitReaders` gives up and serves again, but `wants_aside` stays set.
- **Suggested fix.** Withdraw `wants_aside` while the attempt is given up, or the member is being copied.
- **Script.** `cursor_holds_every_turn.py` (needs root). It showed in 2 of 2 runs. The control closes the cursor, and passed.
