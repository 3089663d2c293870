#include "base/recent_stamps.h"

#include <algorithm>

namespace underway {

// No search goes back past a second that begins at position 0.
void RecentStamps::Reset(Stamp last) {
  wall_ms_ = last.wall_ms;
  Begin(0, last.time_base);
}

void RecentStamps::Add(Position position, Stamp stamp) {
  if (stamp.wall_ms > wall_ms_) wall_ms_ = stamp.wall_ms;
  if (stamp.time_base > At(newest_).time_base) Begin(position, stamp.time_base);
}

void RecentStamps::Begin(Position first, uint64_t time_base) {
  Second& next = seconds_[(newest_ + 1) % kSlots];
  next.first = first;
  next.time_base = time_base;
  ++newest_;
}

Stamp RecentStamps::last() const { return {wall_ms_, At(newest_).time_base}; }

uint64_t RecentStamps::ClusterTime(Position position) const {
  uint64_t number = newest_;
  for (uint64_t left = kRemembered; left > 0 && At(number).first.load() > position; --left) {
    --number;
  }
  return At(number).time_base + position.number();
}

Position RecentStamps::PositionAt(uint64_t time) const {
  Position last = kMaxPosition;
  for (uint64_t number = newest_, left = kRemembered;; --number, --left) {
    const Position first = At(number).first;
    const Position found(time - std::min<uint64_t>(time, At(number).time_base));
    if (found >= first || left == 0) return std::min(found, last);
    last = first - 1;
  }
}

}  // namespace underway
