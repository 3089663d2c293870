# KB1226: one string under a collated index stopped the set

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A build over a string of 200,000 Tibetan vowel signs stopped every member's apply, also after a restart.

**Cause.** ICU takes quadratic time for a run of combining marks. Only the bytes of keys were limited, and a small collection is indexed within apply.

**Fix.** A linear pass prices each string first. Requests and new values are refused past the cost of 4,096 marks in a row. Apply leaves a costly
collection to a job, whose scan objects to such a document. See [the design](../design/pricing-collation.md).

**Test.** `test_a_long_run_of_marks_fails_a_build_or_a_write`, `test_costly_documents_meet_every_kind_of_index` and
`Collator.RefusesOnlyLongRunsOfMarks`.

**Cost.** A collated scan that compares such a stored string fails.

## What 0.6.0 had logged or stored

Replaying such an insert, deleting the document, migrating and validating each took as long as the insert did, and none could be stopped.

**Fix.** Apply never makes such a key. For an insert or an update it [gives the index up](../design/measured-steps.md), and a job builds it again. A delete hides the
entries as leftovers, which a scan of the index then removes. A job or a request that needs the key waits for a thread of its own, and can stop waiting.

**What failed.** ICU reads a text through an iterator in `ucol_nextSortKeyPart`, which could have ended the work itself. With that, and with long runs sorted beforehand, a
random test found a key that differed from `ucol_getSortKey`'s on its fifth Vietnamese string, and a run on short strings never ended. Keys must not change, so it was dropped
without finding which of the two was at fault.

**Test.** `tests/e2e/limits/test_old_costly_entries.py`, `CostlyKeysTest` and `StepLimitsTest`.

**Cost.** Up to four abandoned keys go on at the lowest priority until they end or the member restarts. A delete during a migration or a build starts that job again.
A delete within a transaction still makes the key, under the request's time limit.

## Making the same key quickly

A migration, a rebuild and `validate` still made the key again, which took as long as the insert had.

**Cause.** ICU is quadratic in two places, and sorting a run beforehand removes only the first.

1. It puts a run in canonical order by insertion, under `normalization` or strength 5.
2. A mark that can begin a contraction searches the rest of its run for a partner. In ICU 72 these are U+0F71 in every locale, U+0307 in Lithuanian, and U+0F7A and U+0F7C in Tibetan.

**Fix.** `KeyOfMarkRuns` normalizes as ICU's iterator does, matches the collator's own contractions with a heap of partners, and hands ICU a text in which each match is contiguous and U+034F, which has no
weight, ends each search. The last level of strength 5 is put together from the keys of short pieces. Only strings that are refused today take this way, so no other key can change.

**Measured.** Two million marks take 0.2 to 1.5 s, and up to 4.9 s at strength 5, on a loaded machine. A random comparison with `ucol_getSortKey` over all 143 tailorings and all options but `maxVariable`
found no difference in 62,580 texts of 60 random parts each.

**What failed.** The first draft differed in 79 of 3,060 texts. Moving a caron up to its `z` made the Croatian contraction of `Dz` and a caron, which ICU had not seen, so a match that passes over a mark
now gets a joiner before it too. With marks above U+FFFF, 60 of 900 texts differed under `normalization`. ICU orders such a run differently when it backs up into it, so its key depends on the path of its
search. That was not reproduced. Neither were the Japanese rules that look back at a voicing mark, which ICU's list of contractions does not tell apart from the text that they weigh.

**Test.** `MarkRuns`, and `test_a_stored_run_of_marks_is_cheap_to_validate`, which also checks the key against the one that 0.6.0 stored.

**Cost.** Such a key is made on the thread that needs it, and cannot be interrupted for those seconds.

**Still open** is a string that also has a mark above U+FFFF or a Japanese voicing mark. `tests/known/test_old_runs_of_marks.py` shows it. A document with very many strings that are each just within the
limit also costs what it did.
