// The dates and timestamps that $currentDate gives. Each timestamp is greater than all before it in
// this process. Thread-safe.
#pragma once

#include <cstdint>

#include "bson/value.h"

namespace underway::update {

// The machine's clock, plus the last correction.
int64_t CurrentMillis();
void CorrectClock(int64_t by_ms);

// Seconds in the high half, and a count in the low.
uint64_t NextTimestamp();
// No timestamp so far is greater.
uint64_t LastTimestamp();
// Makes all later ones greater than `floor`, whatever the clock says.
void RaiseTimestamps(uint64_t floor);

// Gives each Timestamp(0, 0) among the top-level fields, other than `_id`, the next timestamp.
void FillEmptyTimestamps(bson::Document& document);

}  // namespace underway::update
