// One run: faults under load, then a healed set that must converge.
#pragma once

#include <cstdint>
#include <string>

#include "sim/coverage.h"

namespace underway::sim {

struct Result {
  std::string violation;  // Empty if every check held.
  uint64_t digest = 0;    // Of every event, so equal when a run replays exactly.
  Coverage coverage;
};

// `voters` of 0 lets the seed choose among 3, 5, 6 and 7.
Result Simulate(uint64_t seed, size_t voters, bool trace);

}  // namespace underway::sim
