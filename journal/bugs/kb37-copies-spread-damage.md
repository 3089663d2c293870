# KB37: copies and backups spread a damaged block

**Found by** independent, model-run checks of storage and of the operator's tools.

**How it showed.** One bit rotted in a cold table of a follower. Each member that copied it deleted its own good store, until the block
existed nowhere. `backup` and `restore` passed the same table.

**Cause.** Tables travelled as bytes. The checksums covered only the journey, and installing only opened the copy.

**Fix.** The receiver reads every block of each table as it arrives, and again when it resumes. Then it opens the copy read-only and compares
the manifest with the tables. A damaged copy is dropped and the next donor is tried. `backup` and `restore` make the same checks. The donor is asked to read
its own file, since the receiver's disk may be the bad one. Column upkeep, which used to only warn, does likewise.

More ways to find damage are dangerous by themselves. While a replaced disk is empty, a donor that empties itself too leaves the set waiting
for an operator. So a member now sets its store aside only while the healthy others are a majority. It first hands over and tells them that
it is unhealthy, then looks again 0.7 s later, so that two members that meet damage together do not both go.

**Not done.** A damaged member still gives up its log, to `damaged/`, before it has its copy. Copying while it goes on following would be safer.

**Tests.** `test_damage_reaches_no_copy_or_backup_and_is_repaired_when_the_set_can_spare_it`, and `CheckTest`.

**Cost.** A copy, a backup and a restore read each table once more, mostly from the kernel's cache. The copy lane has one more request, which
older donors refuse harmlessly. If every member has a damaged block, no member can be copied and no backup taken.

## The rest: every member damaged

**Found by** the fix above, which left it open.

**How it showed.** With one bad block on each of three members, every backup failed and no member could be copied.

**Cause.** A backup and a repair took all of one member's files, or nothing.

**Fix.** `underway backup` goes on to the other members after a damaged one. If none is whole, it salvages their copies into one new store. With
`--salvage` it does the same from the directories of stopped members, including stores that were set aside. See `../design/salvage.md`.

**Tests.** `tests/e2e/recovery/test_salvage.py`. Its first test was the expected failure.

**Cost.** A backup that meets damage fetches the rest of that member and keeps it until the end. It then succeeds and names the member, where it
used to fail. A salvage writes every document and index anew, on one thread.
