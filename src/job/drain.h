// The drain. Apply already writes these targets directly and deletes the side record of each entry
// that it writes, so one pass over a side buffer completes its target at any write rate.
#pragma once

#include <cstdint>
#include <span>

#include "job/round.h"

namespace underway::job {

// Exact up to `exact_up_to` records, and estimated from sizes beyond.
uint64_t CountSideRecords(const store::Snapshot& snapshot, store::Prefix side,
                          uint64_t exact_up_to);

// One round of short steps. `targets` go by slot. Takes what it drained out of `left`.
void DrainRound(const Context& context, std::span<const store::Target> targets, RangeSet& left);

}  // namespace underway::job
