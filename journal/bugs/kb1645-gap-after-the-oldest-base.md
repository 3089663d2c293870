# KB1645: `archive verify` missed a gap right after the oldest base

**Found by** a model-run tester of the operator's tools.

**How it showed.** With the first slice lost, all times up to the second base were gone, and `verify` exited with 0.

**Cause.** Gaps were sought only between ranges and after the last.

**Fix.** The times from the oldest base to the first range are a gap too. A listing leaves out a base that was pruned while the slices were listed, which would look the same.

**Test.** `ContentsTest.SoIsTheFirstSlice`.
