#include "write/statements/pacer.h"

#include <algorithm>

namespace underway::write {
namespace {

using namespace std::chrono_literals;

constexpr auto kRecent = 250ms;
constexpr auto kNoteInterval = 10ms;  // Keeps the cache line shared.

// The weight in flight.
constexpr size_t kLeastWindow = 2 * Pacer::kShortEntry;
constexpr size_t kGreatestWindow = 8 << 20;
// Members far apart get the window that this rate needs. It goes by the quickest round, which a
// queue cannot lengthen, so a slow disk or link is never given more.
constexpr size_t kWeightPerMicrosecond = 32;

}  // namespace

void SmallRequests::Note(Clock::time_point now) {
  if (now - last_seen_.load(std::memory_order_relaxed) < kNoteInterval) return;
  last_seen_.store(now, std::memory_order_relaxed);
}

bool SmallRequests::Recent() const {
  return Clock::now() - last_seen_.load(std::memory_order_relaxed) < kRecent;
}

void Pacer::Logged(Position position, size_t weight) {
  unapplied_.push_back({position, weight, Clock::now()});
  in_flight_ += weight;
}

std::optional<Position> Pacer::Blocker(Position applied, size_t shares) {
  for (; !unapplied_.empty() && unapplied_.front().position <= applied; unapplied_.pop_front()) {
    const Clock::duration round = Clock::now() - unapplied_.front().logged;
    quickest_ = std::min(quickest_.value_or(round), round);
    in_flight_ -= unapplied_.front().weight;
  }
  if (in_flight_ < std::min(Window() * shares, kGreatestWindow)) return std::nullopt;
  return unapplied_.front().position;
}

size_t Pacer::Window() const {
  if (!Yields()) return kGreatestWindow;
  return std::max<size_t>(kLeastWindow, quickest_.value_or(0s) / 1us * kWeightPerMicrosecond);
}

}  // namespace underway::write
