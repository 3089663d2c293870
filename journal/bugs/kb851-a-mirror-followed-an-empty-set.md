# KB851: a mirror followed an empty set

**Found by** an independent, model-run check, before its release.

When the source's members came back empty or from a backup, a running mirror took error 280 for lost history, saw none of its collections, and dropped the only current copy. The source's identity was checked only at the start.

**Fix.** It is checked again between reading the source's catalog and dropping anything. Error 280 says that changes were undone, so it now stops the mirror.

**Test.** `test_the_copy_outlives_a_source_that_comes_back_empty`.
