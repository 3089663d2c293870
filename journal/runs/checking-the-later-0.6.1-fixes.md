# Checking the later fixes for 0.6.1

All checks were model-run, on one machine of 32 cores that was shared and often overloaded. Each bug has its own entry.

## What the testers ran

| Part | Run | Found |
|---|---|---|
| Core, on `9374a4bf` | Six records on disks of about 1 GB, with TLS, users, zones and members of 0.6.0: 581,000 requests and 220 faults | KB1500 to KB1506. The records showed only KB121, KB442, KB443 and KB903 |
| Operator's tools, on `9374a4bf` | Rolling upgrades with 159 faults and 33 restores, and 77 fleet commands under 171 faults | KB1515 to KB1523 |
| Mirrors and clients, on `9374a4bf` | Loads, and fuzzing of streams and `$merge` | KB1530 to KB1541 |
| Fixes of indexes and `$merge` | Aimed cases | KB1550 to KB1556, all caused by the fixes |
| Fixes of damage, rights and commands | 366 restored salvages, 429 logins through an upgrade, and 53 backfills under kills | KB1560 to KB1566 |
| Fixes of history and members | Elections, forces, bridges and clocks | KB1570 to KB1575 |
| Fixes of space and jobs | Two records on disks under 1 GB: 272,000 requests and 70 faults | KB1580 to KB1584. The records showed only KB121, KB443 and KB903 |
| Fixes of mirrors and retries | 147 finishes under 497 faults, and 680 fuzzed finishes | KB1590 to KB1600 |
| Core, on `df2a2858` | Six records, three with TLS, users and members of 0.6.0: 556,000 requests and 194 faults | KB1610 to KB1615. No new lost write or wrong answer |
| Mirrors and clients, on `df2a2858` | 178 finishes under faults, 396 moves of firms, and streams over 2,810 transactions | KB1625 to KB1633 |
| Operator's tools, on `df2a2858` | About 180 restores after faults, upgrades from both releases, and about 800 changes of members | KB1640 to KB1646 |
| Queries and tight disks, on `df2a2858` | About 270,000 random queries, against MongoDB or across indexes and pages | KB1655 to KB1664 |
| The fixes of those finds, and of older bugs | Four testers, of mirrors, jobs, history and space | KB1675 to KB1709, many of them caused by the fixes |
| The fixes of those | Two testers, of mirrors and history | KB1715 to KB1720 and KB1725 to KB1733. No tester has tried their fixes |

The two extra views of an earlier mirror load were right: MongoDB's leader had forgotten its own.

## The first scripts of the bugs

On `6798f151`, the scripts of `space` were all right in three runs (18 each), and those of `answers` (21) and `history` (26) in one. Those of `members` showed only KB1347 (15 right), and those
of `bounds` only KB1231 (31 right), in one run each. On `c2e3cff2`, the six of `damage` were right in three runs.

## What became of the leads

| Lead | Outcome |
|---|---|
| A read gave a document that existed only while its user's right was revoked | KB1775 |
| The mirror compared optimes without their terms, left a temporary name, or never finished beside an endless `$out` | KB1770, KB1771 and KB1772 |
| `archive status` and `archive verify` listed times that a restore refuses | KB1785 |
| Revoking `root` from the mirror's login during a block changes nothing | MongoDB records no change, so the mirror cannot see it. The manual says so |
| Six errors 239 on small disks | In a new record, all five such errors followed the ending of snapshots for a full disk |
| Error 11601 for a small update with `runAsJob` | It was not yet a job, and had changed nothing |
| One `$graphLookup` differed from MongoDB's | 56,000 more queries showed two kinds of difference, which the manual now lists |
| A member kept far more tables than a fresh copy | Not traced |
| After a move that 0.6.0 finished, an application that shares the mirror's `root` login can write to MongoDB until a way back starts | Not traced |

## Runs of CI that failed

| Commit | Failure | Cause, and what was done |
|---|---|---|
| `9374a4bf` | `test_each_document_of_an_open_transaction_counts_with_its_lock`, under ASan | Its five inserts took 91 s on overloaded cores, and the first transaction expired. It now runs with the timed tests |
| `0f925e96` | A unit test of gossip, and a test that removed a backup's `ORIGIN` | Each assumed a format that a fix had changed |
| `0f925e96`, `bfd4ec10` | `test_a_backup_finds_the_member_that_has_space` | A backup left out slow followers. Then KB13's fix made a checkpoint wait for room, where it must fail. Both were fixed in the product |
| `bfd4ec10` | The journal's index, and three findings of clang-tidy | They were mended |
| `bfd4ec10` | The sanitized build never ended, and the run was stopped | mold 1.10 spun in one thread for 13 minutes, with its workers asleep. It now links without threads |
| `55ac4256` | KB1142's expected failure passed | The old versions were freed although the sweeper rests, by reading through an ordinary compaction. The test now needs them freed in each of six rounds, with the same limit |
| `55ac4256` | `test_the_only_member_loses_nothing[ENOSPC]`, under ASan | [KB1601](../bugs/kb1601-manifest-deleted-after-a-failure.md), in the product |
| `55ac4256` | `test_an_old_directory_answers_the_same_after_a_plain_crash` | Its runs for two builds cleared each other's crash mark. They now take turns |
| `df2a2858` | `test_cheap_batches_and_listings_pass_long_reads` hung, under ASan | [KB1670](../bugs/kb1670-large-batch-behind-the-last-long-read.md), in the product |
| `df2a2858` | `test_a_leader_without_a_quorum_does_not_deny_what_a_successor_could_have_made`, under TSan | At a load of 170 on 32 cores, the first leader was silent for over a second and was replaced during the test's set-up. Nothing was changed |
| `df2a2858` | `test_no_step_of_the_clocks_gives_a_wrong_answer[1]` | [KB1671](../bugs/kb1671-archive-ended-before-a-setback-was-confirmed.md), in the product |
| `9081c29c` | `WhatACompactionHasWrittenIsNotKeptFreeForItAgain`, under TSan | The new test used the store under its mock disk's lock. It now watches under none of the disk's locks |
| `6798f151` | `test_drops_renames_and_index_changes_are_followed[underway]`, under ASan | [KB1735](../bugs/kb1735-out-failed-for-a-new-plain-target.md), in the product |
