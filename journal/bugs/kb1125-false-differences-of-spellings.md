# KB1125: `finish` reported false differences if collated `_id`s changed their spelling

A model-run check found it before release 0.6.0. Equal copies failed the finish.

**Cause.** One worker read back what another had written under an equal `_id`.

**Fix.** One worker gets all the spellings of an `_id`, and a change of any spelling clears a suspected difference. Lists of `_id`s still go by their bytes,
since merging them would lose one of two that only one server takes for equal. The test then still failed once, because the fix of KB1256 spared a spelling that
had just come back, and the read back blamed it. A spared document is now no finding.

**Test.** `tests/e2e/mirrors/test_spellings.py`, which was the expected failure.
