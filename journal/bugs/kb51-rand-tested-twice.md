# KB51: a write tested a filter with `$rand` twice

**Found by** an independent, model-run check of the write path.

**How it showed.** `findOneAndUpdate` with a chance of 5% for each of 1,000 documents found one in 7 calls of 100. An `updateMany` with a
chance of a half changed a quarter.

**Cause.** The plan ran the filter, and `Action::Evaluate` ran it again on the same version.

**Fix.** `Action::EvaluateMatch` takes a version that has passed. Only a version that another write has made since is tested anew. A job
tests each document at its turn as before, and if that fails, looks whether it is still the version that the plan picked.
A statement in a transaction takes the plan's word too.

**Test.** `SelectionTest.AChoiceByChanceIsNotTestedAgain` and `EachOfManyHasOneChance`.

**Cost.** A job reads a document once more if it no longer matches.
