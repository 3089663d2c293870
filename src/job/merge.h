// Rounds that read runs. Each throws DamagedSegment, and changes nothing if it throws.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "job/round.h"
#include "job/run_set.h"

namespace underway::job {

FanIn FanInOf(const Options& options);

// Where to cut a merge of these runs.
std::vector<std::string> PlanMerge(const Context& context, const SegmentFiles& files,
                                   std::span<const Run> runs);

// Advances the set's consolidation.
void ConsolidateRound(const Context& context, const SegmentFiles& files,
                      const std::vector<std::string>& cuts, RunSet& runs);

// Merges the runs with each target's frozen side buffer, whose record wins, and ingests the result.
// `targets` go by slot; `left` must hold nothing of one that was dropped. Takes what it merged out
// of `left` and `runs`, and ends early after writing `write_bytes`.
void MergeRound(const Context& context, const SegmentFiles& files,
                std::span<const store::Target> targets, const std::vector<std::string>& cuts,
                uint64_t write_bytes, RangeSet& left, RunSet& runs);

}  // namespace underway::job
