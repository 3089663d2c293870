#include "base/courtesy.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "base/background_disk.h"
#include "base/types.h"

namespace underway {
namespace {

constexpr std::chrono::microseconds kLeastTurn{100};
constexpr double kBurstSeconds = 0.005;

thread_local Pace* current_pace = nullptr;

}  // namespace

Pace* Pace::Current() { return current_pace; }
Pace::Pace() { current_pace = this; }
Pace::~Pace() { current_pace = nullptr; }

Unpaced::Unpaced() : pace_(std::exchange(current_pace, nullptr)) {}
Unpaced::~Unpaced() { current_pace = pace_; }

size_t BurstBytes() {
  size_t bytes = current_pace != nullptr ? current_pace->BurstBytes() : kMostBurstBytes;
  for (const auto direction : {background_disk::kRead, background_disk::kWrite}) {
    if (const std::optional<double> rate = background_disk::Limit(direction)) {
      bytes = std::min(bytes, static_cast<size_t>(*rate * kBurstSeconds));
    }
  }
  return std::max(bytes, kLeastBurstBytes);
}

void OfferCore(double keep) {
  thread_local Clock::time_point next_offer;
  const Clock::time_point offered = Clock::now();
  if (offered < next_offer) return;
  sched_yield();
  const Clock::time_point back = Clock::now();
  const auto turn = std::chrono::duration_cast<Clock::duration>((back - offered) * keep);
  next_offer = back + std::max<Clock::duration>(kLeastTurn, turn);
}

}  // namespace underway
