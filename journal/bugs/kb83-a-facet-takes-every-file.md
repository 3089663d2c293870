# KB83: one `$facet` took every file descriptor

**Found by** independent, model-run checks of limits and of the answers of reads.

**How it showed.** With as many facets as the member may open files, the next flush failed and the member exited.

**Cause.** Stages were counted along one path of nesting only, and the files of sorts had no share of the descriptors.

**Fix.** All stages of a command count toward the 1,000, and a facet as at least one. Reads may hold a sixteenth of the descriptors, and
past that are refused as an overload. One file for each request was not built: its space would be freed only at the request's end.

**Test.** `PipelineTest.TheStagesOfAllFacetsCountTogether`.

**Cost.** A command with over 1,000 stages across its facets and joins is refused.
