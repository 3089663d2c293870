# KB1428: a flipped bit in a `damaged/left-out` folder was restored as a wrong total

**Found by** a model-run test of the operator's tools.

**How it showed.** A member that a force had left out saved its data. One bit flipped in the saved end of its log, and `restore` turned an invoice of 1000 into 66536, with exit code 0.

**Cause.** Those files have no checksums, since a backup's manifest covers them. This folder has no manifest. A missing file ended the replay in silence too.

**Fix.** The file that marks the folder holds a digest of their names and bytes, and `restore` compares it. A whole manifest would have had the member read every table, and tables check themselves.
A folder that 0.6.0 saved has an empty mark. It still restores, and nothing can check its log.

**Test.** `test_a_damaged_log_in_that_folder_is_not_restored`, for a flipped bit and a lost file.
