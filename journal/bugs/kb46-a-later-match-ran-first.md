# KB46: a later `$match` ran before the one that guards it

**Found by** an independent, model-run check of the answers of reads.

**How it showed.** A report that kept `qty > 0` and then divided by `qty` failed by a scan and by one index, and worked by another.

**Cause.** Leading `$match` stages became one `$and`, whose nested parts were moved behind the single `$expr`. More generally, a scan
evaluates a condition on documents that an index never shows it.

**Fix.** Moving expressions last cures the report, but not a guard that is itself an `$expr`, from which the planner also takes bounds. So a
condition that fails is now neither true nor false: a conjunction with a false part is false, and a disjunction with a true part is true.
Inside one `$expr`, the comparisons that the planner uses can rule the document out. Expressions still come last, so that the usual guard
costs no exception. KB213 has the plans that stop early.

**Test.** `PlanTest.AConditionThatFailsWhereAnotherIsFalseFailsNoPlan` and `PipelineTest.AMatchGuardsTheNext`.

**Cost.** Some filters now answer where MongoDB gives an error.
