# KB1681: a dead mirror's reservation kept `root` from the login for good

A model-run test of the fix for [KB1194](kb1194-users-who-pass-mongodbs-block.md) found it, and that fix caused it. **How it showed.** A mirror died at the start of its pause, and its target was thrown away.
After a later move and its way back, the login still had the stand-in.

**Cause.** Root comes back only when MongoDB has no hold, and nothing ended that reservation.

**Fix.** The finish of a way back erases all reservations, as it ends all other holds. Any other lift erases those older than ten minutes. A mirror that was alive then fails its finish, since its block needs the reservation.
Merely ignoring reservations would let `root` come back between a live mirror's exchange and its block.

**Limit.** After a lift within those ten minutes, the stand-in stays until the next lift. It can write.

**Test.** `test_a_dead_mirrors_reservation_does_not_keep_root_away` in `mirrors/test_shared_login.py`.
