#include "update/timestamps.h"

#include <atomic>

#include "base/types.h"

namespace underway::update {
namespace {

std::atomic<uint64_t> last = 0;
std::atomic<int64_t> correction_ms = 0;

}  // namespace

int64_t CurrentMillis() { return WallMillis() + correction_ms; }

// Every write calls this, and nearly always with the same value.
void CorrectClock(int64_t by_ms) {
  if (correction_ms != by_ms) correction_ms = by_ms;
}

uint64_t NextTimestamp() {
  RaiseTimestamps(static_cast<uint64_t>(CurrentMillis() / 1000) << 32);
  return ++last;
}

uint64_t LastTimestamp() { return last; }

void RaiseTimestamps(uint64_t floor) {
  for (uint64_t seen = last; seen < floor && !last.compare_exchange_weak(seen, floor);) continue;
}

}  // namespace underway::update
