#include "job/throttle.h"

#include <algorithm>

namespace underway::job {
namespace {

constexpr double kStridesPerSecond = 100;

}  // namespace

void Throttle::SetRate(int64_t docs_per_second) {
  if (rate() == docs_per_second) return;
  const std::lock_guard lock(mutex_);
  rate_ = docs_per_second;
  bucket_.Reset(Clock::now());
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
    const Deadline until = std::min(bucket_.Take(Clock::now(), documents, limit), deadline);
    changed_.wait_until(lock, until, [&] { return interrupted() || bucket_.paid_until() < until; });
  }
  return !interrupted() && Clock::now() < deadline;
}

}  // namespace underway::job
