#include "base/backlog.h"

#include <algorithm>

namespace underway {

bool Backlog::Admits(ClientId client, size_t length, uint64_t drained, Clock::time_point now) {
  const Deadline review_at = review_at_.load(std::memory_order_relaxed);
  if (length <= harmless_ / 2) {
    if (review_at != kNoDeadline) review_at_ = kNoDeadline;
    return true;
  }
  if (review_at == kNoDeadline || now >= review_at) Review(drained, now);
  const size_t limit = limit_.load(std::memory_order_relaxed);
  if (length < limit / 2) return true;
  const std::lock_guard lock(mutex_);
  if (length >= limit) full_at_ = std::min(full_at_, length);
  const bool has_reserve = length >= limit && length - full_at_ < harmless_;
  return shares_.Admits(client, length < limit, now, has_reserve);
}

void Backlog::Review(uint64_t drained, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  const Deadline review_at = review_at_;
  if (review_at == kNoDeadline) {
    limit_ = full_at_ = SIZE_MAX;
  } else if (now >= review_at) {
    const double share = std::chrono::duration<double>(delay_) / (now - review_at + kStanding);
    const auto cleared = static_cast<double>(std::max(drained, drained_before_) - drained_before_);
    limit_ = std::max(harmless_, static_cast<size_t>(cleared * share));
    if (cleared > 0) full_at_ = SIZE_MAX;
  } else {
    return;  // Another thread has just done it.
  }
  drained_before_ = drained;
  review_at_ = now + kStanding;
}

}  // namespace underway
