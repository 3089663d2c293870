#include "base/stamp.h"

#include <algorithm>

namespace underway {

Stamp Stamp::Next(Position last, int64_t now_ms) const {
  constexpr int64_t kLastSecond = UINT32_MAX - (1 << 20);  // Leaves room for positions and forces.
  if (now_ms <= wall_ms) return *this;
  const uint64_t second = static_cast<uint64_t>(std::min(now_ms / 1000, kLastSecond))
                          << kSecondsShift;
  return {now_ms, second > ClusterTime(last) ? second - last.number() : time_base};
}

}  // namespace underway
