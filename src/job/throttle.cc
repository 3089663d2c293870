#include "job/throttle.h"

#include <algorithm>

namespace underway::job {
namespace {

constexpr double kStridesPerSecond = 100;
constexpr runtime::Seconds kLeastInterval{2};
// With more writes than this share of the limit, a phase would gain too little on them.
constexpr double kOutrunShare = 0.9;
constexpr int kBorneOutruns = 2;  // One burst may fall into two intervals.
constexpr double kOwedPerWrite = 4;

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

void Throttle::NoteWrites(uint64_t writes, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  if (noted_at_ && now - *noted_at_ < kLeastInterval) return;
  const double allowed =
      noted_at_ ? runtime::Seconds(now - *noted_at_).count() * static_cast<double>(rate()) : 0;
  const auto arrived = static_cast<double>(writes - std::min(writes, writes_));
  if (allowed > 0 && arrived > kOutrunShare * allowed && ++outruns_ > kBorneOutruns && weighed_) {
    owed_ = std::max(owed_, kOwedPerWrite * arrived);
  }
  noted_at_ = now;
  writes_ = writes;
  weighed_ = false;
}

double Throttle::Weight(double whole, double least) {
  const std::lock_guard lock(mutex_);
  weighed_ = true;
  const double allowed = kLeastInterval.count() * static_cast<double>(rate());
  discount_ = allowed > 0 && owed_ > allowed && least < whole
                  ? std::max(allowed / owed_, least / whole)
                  : 1;
  return std::max(whole * discount_, least);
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
    owed_ = std::max(0.0, owed_ - documents / discount_);
    const Deadline until = std::min(bucket_.Take(Clock::now(), documents, limit), deadline);
    changed_.wait_until(lock, until, [&] { return interrupted() || bucket_.paid_until() < until; });
  }
  return !interrupted() && Clock::now() < deadline;
}

}  // namespace underway::job
