#include "replica/handover_notice.h"

#include <algorithm>
#include <utility>

namespace underway::replica {
namespace {

using namespace std::chrono_literals;

constexpr auto kQuiet = 5ms;
// For a write that runs long, and for an old driver that is far away or short of processor time.
constexpr auto kLongQuiet = 300ms;
constexpr auto kOldDriverMemory = 60s;

}  // namespace

HandoverNotice::Hold HandoverNotice::Prolong(Clock::time_point now) {
  ++holds_;
  Hold hold(this);
  held_at_ = now;
  if (ended_) hold.reset();
  return hold;
}

void HandoverNotice::NoteOldDriver(Clock::time_point now) {
  const Deadline until = now + kOldDriverMemory;
  if (until > old_drivers_until_.load() + 1s) old_drivers_until_ = until;
}

bool HandoverNotice::TryToEnd(Clock::time_point now) {
  began_ = std::min(began_, now);
  ended_ = true;  // First, so that a write either sees this or is counted.
  const Clock::time_point held_at = held_at_;
  const auto quiet = now < old_drivers_until_.load() ? kLongQuiet : kQuiet;
  const bool running = holds_ > 0 && now < held_at_.load() + kLongQuiet;
  ended_ = !running && now >= std::max(began_, held_at) + quiet;
  return ended_;
}

void HandoverNotice::Reset() {
  if (std::exchange(began_, kNoDeadline) != kNoDeadline) ended_ = false;
}

}  // namespace underway::replica
