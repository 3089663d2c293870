#include "replica/countdown.h"

#include <algorithm>
#include <utility>

namespace underway::replica {

CatchUpProgress Countdown::Update(CatchUpProgress::Phase phase, uint64_t left, uint64_t total,
                                  Clock::time_point now) {
  constexpr std::chrono::seconds kPaceOver{10};
  if (std::exchange(phase_, phase) != phase) Reset();
  most_left_ = std::max({samples_.empty() ? 1 : most_left_, left, total});
  while (samples_.size() > 1 && now - samples_.front().at > kPaceOver) samples_.pop_front();
  samples_.push_back({now, left});
  CatchUpProgress progress{phase, static_cast<int>(100 * (most_left_ - left) / most_left_)};
  if (const Sample& first = samples_.front(); first.left > left) {
    const std::chrono::duration<double> spent = now - first.at;
    progress.seconds_left =
        spent.count() * static_cast<double>(left) / static_cast<double>(first.left - left);
  }
  return progress;
}

}  // namespace underway::replica
