// How fit its indexes make a member to lead. The job coordinator rates, and consensus ranks.
#pragma once

#include <cstdint>
#include <map>

#include "base/types.h"

namespace underway {

// From worst to best.
enum class IndexRating : uint8_t {
  kUnknown,
  kLacksUnique,     // As leader it would hold writes.
  kLacksAwaited,    // A unique build would wait for its copy.
  kLacksCommitted,  // Its queries would scan.
  kComplete,
};

using IndexRatings = std::map<MemberId, IndexRating>;

}  // namespace underway
