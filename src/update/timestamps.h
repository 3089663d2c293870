// The timestamps that $currentDate gives. Each is greater than all before it in
// this process. Thread-safe.
#pragma once

#include <cstdint>

#include "bson/value.h"

namespace underway::update {

// Seconds in the high half, and a count in the low.
uint64_t NextTimestamp();
// No timestamp so far is greater.
uint64_t LastTimestamp();
// Makes all later ones greater than `floor`, whatever the clock says.
void RaiseTimestamps(uint64_t floor);

// Gives each Timestamp(0, 0) among the top-level fields, other than `_id`, the next timestamp.
void FillEmptyTimestamps(bson::Document& document);

}  // namespace underway::update
