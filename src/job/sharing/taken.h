#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

namespace underway::job {

// What a checkpoint keeps of the runs that came from other members. See shares.h.
struct Taken {
  Position last;         // The latest that any of them read. 0 if there are none.
  uint64_t history = 0;  // The id of the entry there.
  uint64_t lineage = 0;  // Of the set, at the time. See Peers.
  std::vector<MemberId> givers;

  bool operator==(const Taken&) const = default;
};

}  // namespace underway::job
