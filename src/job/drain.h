// The drain. Apply already writes these targets directly and deletes the side record of each entry
// that it writes, so one pass over a side buffer completes its target at any write rate.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "job/round.h"

namespace underway::job {

// For display. It stops at ten million.
uint64_t CountSideRecords(const store::Snapshot& snapshot, store::Prefix side);

// What a side record counts for toward the rate limit, in documents.
double SideRecordCharge(const Environment& env);

// One round of short steps. `targets` go by slot. Takes what it drained out of `left`.
void DrainRound(const Environment& env, std::span<const store::Target> targets, RangeSet& left);

// Each round of a drain ends in a flush, so a long one can fill level 0 until writes are slowed.
// Between rounds this waits while `near_stall`, but only for some rounds' time, so that every drain
// ends. The side buffers do not grow meanwhile. Nothing may be unsaved.
void RestFromDrain(const Environment& env, const std::function<bool()>& near_stall);

}  // namespace underway::job
