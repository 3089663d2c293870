# Planted bugs: consensus

Each bug was planted alone in a copy of `src/raft` at commit d204266, and run against `raft_test`
and `simulate --seeds 5000`. None was committed. "First" is the same simulator run at 44e315f, before
it was sharpened.

| Plant | Scripted test that fails (one of them) | Seeds failing | First |
|---|---|---|---|
| A leader read with no quorum round | `Read.ADeposedLeaderThatHasSeenNoTimePassAnswersNothing` | 1,101 (P3) | 98 |
| An unverified member's vote counts toward a majority | `LostDisk.CannotOutvoteTheMemberThatHoldsACommit` | 242 (P1) | 104 |
| A read is confirmed by a round begun before it | `Read.RepliesHeldAcrossAPauseConfirmNoLaterRead` | 22 (P3) | 22 |
| An unverified member's acknowledgement counts | `StaleDisk.AnUnverifiedCopyDoesNotMakeAMajority` | 43 (P1) | 0 |
| An unverified member confirms a read | `Read.AMemberThatForgotANewerTermDoesNotConfirmADeposedLeader` | 113 (P3) | 0 |
| Confirmations from before a boot count for it | `StaleDisk.ConfirmationsFromBeforeABootDoNotVouchForIt` | 1 (P1) | 0 |
| A member is verified before `Verify` commits | `StaleDisk.AnUnverifiedCopyDoesNotMakeAMajority` | 1,031 (P6) | 832 |
| A late sync vouches for a replaced entry | `Replication.ALateSyncDoesNotVouchForTheEntryThatReplacedItsOwn` | Seed 46 (P1), then a `CHECK` | A `CHECK` |
| Entries are acknowledged before their sync | `Replication.AnUnsyncedCopyDoesNotCount` | From seed 1 (P1) | 1,730 |
| A vote is sent before its sync | `Election.AVoteLeavesOnlyOnceItIsDurable` | From seed 1 or 2 (P1) | 0 |
| An earlier term's entry is committed by counting | `Replication.AnEntryOfAnEarlierTermIsNotCommittedByCounting` | 3 (P1) | 0 |
| A heartbeat commits past where the logs agree | `Replication.AHeartbeatThatOvertakesAppendsCommitsNoStaleEntry` | 1,238 (P1) | 179 |
| The leader keeps a rebooted member's match position | None | 4 (no convergence) | 1 |
| Membership changes before the term's first commit | `Membership.ANewLeaderChangesNothingUntilAnEntryOfItsTermCommits` | 0 | 0 |
| A vote for an earlier boot counts | `StaleDisk.ALeaderRestoredToBeforeItsElectionCannotWinThatTermAgain` | 0 | 0 |
| Read ids repeat after a restart | `Read.AnAnswerToAnEarlierRunConfirmsNothing` | 0 | 1 |

Every plant is caught, the last three by scripts alone at this number of seeds.

## What sharpened the simulator

Independent random faults missed seven plants of sixteen, since each needs three or four faults in
one order. Three changes brought that to three:

- Runs in which a leader is cut off and lingers, the rest elect another, and members then return
  with old disks on the old leader's side.
- Faults aimed at a member just after it votes, wins, is verified or logs a configuration.
- Checks that fire at the mistake rather than at its consequence: a vote or acknowledgement must be
  on disk when sent, and at each commit no member without the entry may be electable.

## Catalogue rows

| Row | Test |
|---|---|
| R1 | `LostDisk.CannotOutvoteTheMemberThatHoldsACommit`: wiped, truncated and restored |
| R2 | `StaleDisk.AWipedMemberRejoinsAnIdleSetAndItsEarlierWordLapses` |
| R3 | `Read.RepliesHeldAcrossAPauseConfirmNoLaterRead`, `Read.AnAnswerToAnEarlierRunConfirmsNothing` |
| R4 | `Read.ADeposedLeaderThatHasSeenNoTimePassAnswersNothing` |
| R8 | `Membership.ANewLeaderChangesNothingUntilAnEntryOfItsTermCommits` |
| 28 | `Replication.ADeposedLeaderCannotCommitABuildThatItsSuccessorAborted` |
