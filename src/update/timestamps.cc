#include "update/timestamps.h"

#include <atomic>

#include "base/types.h"

namespace underway::update {
namespace {

std::atomic<uint64_t> last = 0;

}  // namespace

uint64_t NextTimestamp() {
  RaiseTimestamps(static_cast<uint64_t>(WallMillis() / 1000) << 32);
  return ++last;
}

uint64_t LastTimestamp() { return last; }

void RaiseTimestamps(uint64_t floor) {
  for (uint64_t seen = last; seen < floor && !last.compare_exchange_weak(seen, floor);) continue;
}

}  // namespace underway::update
