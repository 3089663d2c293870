// Names the line of entries that a log entry belongs to.
//
// Positions and terms are small numbers, which repeat in other sets and after a restore or a force.
// So from set version 7 on, each leader draws a random history id for its term.
//
// Invariant: two logs or stores with the same nonzero id at a position agree up to that position.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace underway {

// Each field is zero if it is unknown. The id is also zero for entries from before set version 7.
struct History {
  uint64_t set_id = 0;
  Term term = 0;
  uint64_t id = 0;

  bool operator==(const History&) const = default;
};

// The entries from `position` up to the next start have this id.
struct HistoryStart {
  Position position = 0;
  uint64_t id = 0;
};

}  // namespace underway
