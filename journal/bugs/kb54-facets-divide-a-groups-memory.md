# KB54: `$facet` divided a group's memory by the number of facets

**Found by** an independent, model-run check of the answers of reads.

**How it showed.** One `$addToSet` of 2.3 MB failed beside twelve facets that only count.

**Cause.** The share of each facet's queue was also given to its stages, which run one facet at a time. The limit on disk was 256 times that
share.

**Fix.** Only the queues share the memory. A sort may spill 25 GiB, in any number of runs.

**Test.** `PipelineTest.EachFacetHasTheWholeMemoryOfAGroup`.

**Cost.** None measured.
