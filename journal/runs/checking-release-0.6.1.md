# Checking release 0.6.1

All checks were model-run, on one shared machine of 32 cores that was often overloaded. They follow [the earlier ones](checking-the-later-0.6.1-fixes.md). The last source here means `26570879`. Only one interval changed after it, for KB1856, and no tester or whole run of CI has tried that.

## What the testers ran

| Part | Run | Found |
|---|---|---|
| Core, on `f5eb2d7f` | 14 records: 717,000 requests, 314 faults and 39 turns in place | KB1740 to KB1745. No new lost write or wrong answer |
| Clients and mirrors, on `f5eb2d7f` | 289 finishes under faults, 657,000 events and 44,000 pipelines | KB1750 to KB1758 |
| Operator's tools, on `f5eb2d7f` | 42 rolling upgrades under faults, and 86 cases of clocks | KB1760 to KB1763 |
| Fixes of rights and archives | 332 restores with right clocks, and 499 with wrong ones | KB1800 to KB1805 |
| Fixes of collations, `$out` and mirrors | Aimed cases | KB1810 to KB1813, all caused by the fixes |
| Fixes of clocks, salvage and views | 1,638 restores | KB1820 to KB1826 |
| Fixes of room and turns | Aimed cases on small disks | KB1830 to KB1834 |
| The fixes of those, by two testers in turn | About 350 pauses, kills and handovers | KB1840 to KB1845 and KB1850 to KB1854 |

No tester has tried the last fix, of KB1850 and KB1851, or that of KB1841. Each tester of the clock's fixes found another gap in them, so more are likely.

## On the last source

| Check | Result |
|---|---|
| The fault suite, five members | 38 minutes passed, with 1,134 faults. An hour with `--transfers` passed on `cfc35a8d`, one fix earlier, with 1,276 faults |
| The core's tester's records, four parts: 194,000 requests | Only KB121 and KB443 showed among the answers. **One part failed:** a migration had not ended 120 s after the faults, as a member waited for snapshot sessions. That wait may last 310 s. With 420 s the same seed passed, though a job then waited for disk space |
| Rolling upgrades with jobs, an archive and a mirror | All 11 passed: seven from 0.5.2 and four from 0.6.0 |
| The first scripts of 0.6.0's bugs | 189 of 195 were right. KB1231 and KB1347 showed, and KB1335's met [KB1855](../bugs/kb1855-backup-waits-for-a-full-follower.md). The set-ups of KB1250, KB1264 and KB1276 are refused, and with `--accept blocking-others` each was right three times |
| Those of mirrors, twice more, and of members, once more | The same results |
| The scripts of older bugs | 159 of 165 were right, KB6's only in a second run after our own wrong setting. The other six no longer tested their bugs on 0.6.0 either |

## Runs of CI that failed or were stopped

| Commit | What happened |
|---|---|
| `f5eb2d7f` | At a load of 290, one of the first end-to-end tests failed. We stopped the run to free the cores, and so lost its name and its output. Three later runs of that stage passed |
| `1347a297`, `cfc35a8d` | Each passed the tests without a sanitizer, and was stopped for a further fix |
| `26570879` | Every stage passed but one timed test under ASan. In `test_old_versions_are_freed_beside_a_migration[600-20]`, the space was not freed within 20 s. That is [KB1856](../bugs/kb1856-dead-data-waited-two-looks.md) |

Outside CI, `test_a_second_fast_spell_does_not_vouch_for_the_first` failed once. A false time satisfied its wait, so it stopped the archiver too soon and got another refusal. It now waits for a later time.

## Leads that nobody has traced

- Twice, an archiver ended without a message while its members were being paused. The kernel logged no crash, and eleven further runs did not repeat it.
- Twice, a member kept about twice the others' tables while its migration waited for room.
- A build that was admitted alone stalled in `merge` for lack of space.
- Two mirrors from MongoDB passed no `finish` in 200 s of constant faults, on overloaded cores.
- Beside statements that ran back to back, KB1257 struck in most runs, at ages of up to 0.74 s.
- A collated string of 0.6.0 with 451 unordered marks can be deleted with its document, but not shortened.
- Once, a plain `create` of an existing collated collection succeeded, where MongoDB gives error 48.
- No test has a snapshot session that outlives a leader's turn in place.
