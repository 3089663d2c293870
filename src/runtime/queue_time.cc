#include "runtime/queue_time.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace underway::runtime {
namespace {

using metrics::Distribution;

constexpr double kTail = 0.01;
constexpr double kSlowFactor = 1.25;
constexpr double kSlackMicros = 500;
constexpr double kLeastSamples = 20;
constexpr double kSlowWhenUnknownMicros = 5'000;
constexpr Seconds kMemory{20};

}  // namespace

void QueueTime::Observe(const Distribution& total, Seconds elapsed, bool disturbed) {
  const Distribution waits = total - std::exchange(total_, total);
  const auto count = static_cast<double>(waits.Count());
  pressure_ = 0;
  if (count == 0) return;
  const auto first_slow =
      static_cast<ptrdiff_t>(Distribution::BucketOf(std::llround(SlowMicros())));
  const double slow = std::reduce(waits.counts.begin() + first_slow + 1, waits.counts.end(), 0.0);
  pressure_ = slow / (kTail * count);
  if (disturbed) return;
  const double kept = std::exp(-elapsed / kMemory);
  for (size_t i = 0; i < normal_.size(); ++i) {
    normal_[i] = normal_[i] * kept + static_cast<double>(waits.counts[i]);
  }
}

double QueueTime::SlowMicros() const {
  const double count = std::reduce(normal_.begin(), normal_.end());
  if (count < kLeastSamples) return kSlowWhenUnknownMicros;
  size_t bucket = normal_.size();
  for (double tail = 0; tail <= kTail * count;) tail += normal_[--bucket];
  return kSlowFactor * static_cast<double>(Distribution::UpperMicros(bucket)) + kSlackMicros;
}

}  // namespace underway::runtime
