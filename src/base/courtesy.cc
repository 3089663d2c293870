#include "base/courtesy.h"

#include <sched.h>

#include <algorithm>

#include "base/types.h"

namespace underway {
namespace {

constexpr std::chrono::microseconds kLeastTurn{30};

thread_local Pace* current_pace = nullptr;

}  // namespace

Pace* Pace::Current() { return current_pace; }
Pace::Pace() { current_pace = this; }
Pace::~Pace() { current_pace = nullptr; }

size_t BurstBytes() {
  return current_pace != nullptr ? current_pace->BurstBytes() : kMostBurstBytes;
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
