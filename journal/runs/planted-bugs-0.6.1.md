# Planting the bugs of 0.6.1 again

Some tests of the fixes had never been seen to fail. A model-run reviewer, who wrote none of the fixes, planted each old bug again by a small edit, and ran its tests. Unrelated
bugs shared a build. Each test that failed so passes without the edit.

| Bug | Planted | Test | Failed |
|---|---|---|---|
| KB43 | Apply asks for no check of the side buffers | `DamageThatAnEntryMeetsInASideBufferIsReported` | Yes |
| KB43 | That check does nothing | `DamageInASideBufferIsReportedOnRequest` | Yes |
| KB47 | A group's count restarts when its inputs come from disk | `AGroupThatSpillsMayShrinkItsValues` | Yes |
| KB47 | The same | `AGroupThatSpillsMayOnlyShrink` | **No**, until it was made stricter |
| KB390 | A job begins whatever others need | `AJobBeginsOnlyInRoomThatOtherJobsWillNotNeed` | Yes |
| KB390 | Jobs that have begun never yield | `JobsThatHaveOutgrownTheirRoomEndOneAfterAnother` | Yes |
| KB725 | A reader of `admin` finds no users listed | `test_a_dump_has_the_users_or_fails` | Yes |
| KB725 | `mongodump` always gets its list | `test_a_dump_that_would_lack_an_old_collection_of_config_fails` | Yes |
| KB725 | A mirror checks only `admin` | `test_a_mirror_does_not_leave_them_out_in_silence` | Yes |
| KB747 | Any sender's epoch is taken | `StrayEpoch.StopsNobodyAndItsMemberJoins` | Yes |
| KB747 | The seeds' word does not count | `StrayEpoch.YieldsToASetThatNeedsEveryVoteOnceTheOthersAgree` | Yes |
| KB1211 | The next leader resumes no `$merge` | Both `test_the_next_leader_...` of `test_merge_jobs.py` | Yes |
| KB1294 | The limit counts the details | `test_a_statement_of_105_mib_runs_with_images` | Yes |
| KB1294 | `DropDetails` frees nothing | `ASentEditKeepsItsSizesAndFreesItsDetails` | Yes |
| KB1313 | The new copy is taken not to grow | `KeepsItsOldCopyUnlessALargerNewOneFits` | Yes |
| KB1313 | The release ignores its measure | `KeepsItsOldCopyIfAFewDocumentsThatNoSampleMeetsMakeTheNewOneTooLarge` | Yes |
| KB1351 | The leader ignores progress toward a member | `EntriesThatReachABridgeAreProgressForAMinute` | Yes |
| KB1351 | The driver reports no such progress | The same | **No**, but a new test does |
| KB1368 | The catalog applies the users one by one | `UsersChangeTogetherOrNotAtAll` | Yes |
| KB1368 | The leader logs them one by one | `test_no_snapshot_has_a_part_of_a_restores_users` | Yes |
| KB1412 | An entry keeps its old fields | `OneThatWritesByTurnsWithinTheLimitsFitsAnEntry` | Yes |
| KB1461 | Writes of up to 4 MiB are not counted | `AWriteCountsUntilAMajorityWithRoomHaveAppliedIt` | Yes |
| KB1461 | A step asks for no room | `AStepAsksForItsBytesAndWaitsWithoutThem` | Yes |
| KB1500 | An older member is given the leader's room | `AFullLeaderDoesNotTakeOlderMembersWithRoomForFull` | Yes |
| KB1506 | Smaller writes take the room that is waited for | `SmallerWritesLeaveItsRoomToOneThatWaits` | Yes |
| KB1523 | Only the leader's hearing counts | The one-way case of `test_a_backfill_is_done_though_a_follower_is_cut_off` | Yes |
| KB1537 | `finish` passes over a `$merge` | `test_finish_waits_for_a_merge_that_runs_as_a_job` | Yes |
| KB1572 | The doubt never lapses | `TheDoubtOfADeadMembersLastMessageLapses` | Yes |
| KB1574 | The others' clocks are not carried on | `AfterAPauseTheStampOfASlowClockIsLate` | Yes |
| KB1601 | The class as it was, pasted into the test | `AManifestIsDeletedOnlyWhileTheDatabaseWorks` | Yes |
| KB1645 | No gap is sought after the oldest base | `SoIsTheFirstSlice` | Yes |
| KB1670 | `TryPost` queues its task in a full pool | `TriesToPostOnlyWhatGetsAThread` | Yes |
| KB1735 | A missing target differs from a plain one | `test_an_out_replaces_a_target_that_a_write_has_created_meanwhile` | Yes |

## What changed

- **KB47.** That test's table never outgrew its memory, so none of its groups got inputs from disk. A second pipeline in it now does that, and fails with the bug.
- **KB1351.** `test_a_large_write_over_a_narrow_bridge_keeps_the_leader` runs the case on real members. It failed 3 of 3 runs with the bug, and passed 18 of 18 without it, on an overloaded machine.

## What these tests do not show

- **KB1294.** Its unit test passes if the statement never calls `DropDetails`. That would cost memory, and change no answer.
- **KB1313.** Its unit tests pass if the runner does not keep the measured growth, since they drive the release without the runner.
- **KB1601 and KB1670** were races. Their unit tests show the rule that closes each, and the races were not planted.
- **KB1211.** The old transaction for each batch is no small edit. `test_a_pipeline_that_fails_changes_nothing` passes if the `$merge` is merely no job, since it is then atomic.
