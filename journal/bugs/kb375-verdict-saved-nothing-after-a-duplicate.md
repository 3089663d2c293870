# KB375: a verdict saved no checkpoint after its first duplicate

**Found by** an independent, model-run check of builds.

**How it showed.** One duplicate lay early in a unique index. After 30 s of a 40 s search the checkpoint was 30 s old, and a pause made it search everything again.

**Cause.** A checkpoint has no place for suspected keys, so only a search without any was saved.

**Fix.** Each suspect's key is saved as not yet searched. The format is the same.

**Test.** `AVerdictSavesItsProgressPastADuplicateAndFindsThatAgain` in `tests/unit/job/duplicates_test.cc`.

**Cost.** Up to 99 more ranges in a checkpoint. To bound its size, a duplicate key of over 32 KiB still stops the saving.
