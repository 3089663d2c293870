#include "job/throttle.h"

#include <algorithm>

namespace underway::job {
namespace {

constexpr double kStridesPerSecond = 100;
// How much of a pause, such as for a checkpoint, may be made up afterwards.
constexpr std::chrono::milliseconds kCatchUp{100};

}  // namespace

void Throttle::SetRate(int64_t docs_per_second) {
  if (rate() == docs_per_second) return;
  const std::lock_guard lock(mutex_);
  rate_ = docs_per_second;
  paid_until_ = Clock::now();
  changed_.notify_all();
}

void Throttle::Interrupt() {
  const std::lock_guard lock(mutex_);
  interrupted_ = true;
  changed_.notify_all();
}

int64_t Throttle::Stride(double weight, int64_t most) const {
  const auto limit = static_cast<double>(rate());
  if (limit == 0 || weight == 0) return most;
  return static_cast<int64_t>(
      std::clamp(limit / kStridesPerSecond / weight, 1.0, static_cast<double>(most)));
}

bool Throttle::Pass(double documents, Deadline deadline) {
  if (const auto limit = static_cast<double>(rate()); limit > 0) {
    std::unique_lock lock(mutex_);
    const std::chrono::duration<double> cost(documents / limit);
    paid_until_ = std::max(paid_until_, Clock::now() - kCatchUp) +
                  std::chrono::duration_cast<Clock::duration>(cost);
    const Deadline until = std::min(paid_until_, deadline);
    changed_.wait_until(lock, until, [&] { return interrupted() || paid_until_ < until; });
  }
  return !interrupted() && Clock::now() < deadline;
}

}  // namespace underway::job
