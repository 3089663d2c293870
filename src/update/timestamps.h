// The timestamps that $currentDate gives. Each is greater than all before it in this process.
// Thread-safe.
#pragma once

#include <cstdint>

namespace underway::update {

// Seconds in the high half, and a count in the low.
uint64_t NextTimestamp();
// No timestamp so far is greater.
uint64_t LastTimestamp();
// Makes all later ones greater than `floor`, whatever the clock says.
void RaiseTimestamps(uint64_t floor);

}  // namespace underway::update
