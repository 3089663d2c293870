// Runs the shipped replica::ClockRounds among members whose clocks are stepped, and who pause,
// freeze and die. The rounds need no leader and no log, so this has a small world of its own.
#pragma once

#include <cstdint>

#include "sim/coverage.h"

namespace underway::sim {

// Throws Violation. Returns a digest of the run.
uint64_t CheckClocks(uint64_t seed, Coverage& coverage, bool trace);

}  // namespace underway::sim
