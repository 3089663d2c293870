# KB1256: a mirror deleted a document whose `_id` only the target took for another's

An independent, model-run check of 0.6.0 found it. The source had `o'brien` and `o’brien`. `finish` passed, and the target had one of them.

**Cause.** A refused replacement became a delete and an insert. The two servers' releases of ICU differ, so the delete matched the other document.

**Fix.** In a collated collection the mirror reads the target's matches first, and spares any other spelling that the source has too. The insert is then refused
as a duplicate. If that lasts, `run` exits and names both. A halt at first sight would be wrong when a spelling has merely changed between two reads. Each batch
of deletes in a collated collection costs one or two more reads.

**Test.** `test_an_id_that_only_the_target_takes_for_anothers_deletes_nothing` in `tests/e2e/mirrors/test_others_data.py`.
