#include "base/set_time.h"

#include <atomic>

#include "base/types.h"

namespace underway {
namespace {

std::atomic<const std::function<int64_t()>*> set_clock = nullptr;

}  // namespace

int64_t SetMillis() {
  const auto* const clock = set_clock.load();
  return clock != nullptr ? (*clock)() : WallMillis();
}

void UseSetClock(const std::function<int64_t()>* clock) { set_clock = clock; }

}  // namespace underway
