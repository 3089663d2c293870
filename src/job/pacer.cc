#include "job/pacer.h"

#include <algorithm>

namespace underway::job {
namespace {

constexpr size_t kCalmReadings = 5;
constexpr int64_t kLeastSamples = 200;
constexpr int64_t kMaxApplyLagMicros = 100'000;
// A request is slow if it takes this much longer than the normal p99. Shorter delays come from
// sharing cores, which working less does not cure.
constexpr double kSlowFactor = 1.5;
constexpr int64_t kSlackMicros = 10'000;
constexpr double kBackOff = 0.7;
constexpr double kRecovery = 0.05;
// At the floor, slow requests are not the job's doing: normal has changed.
constexpr int64_t kRelearnSteps = 500;

// Whether clearly more than one request in a hundred was slow.
bool Suffers(const metrics::Distribution& window, int64_t normal_micros) {
  const auto limit = static_cast<int64_t>(kSlowFactor * static_cast<double>(normal_micros));
  int64_t slow = 0;
  for (size_t bucket = metrics::Distribution::BucketOf(limit + kSlackMicros) + 1;
       bucket < window.counts.size(); ++bucket) {
    slow += window.counts[bucket];
  }
  // A starved member may finish only one.
  return slow > window.Count() / 100 + 1 || 2 * slow > window.Count();
}

}  // namespace

Foreground Foreground::Now() {
  return {
      {metrics::read_latency.Read(), metrics::write_latency.Read(), metrics::log_sync_time.Read()},
      metrics::apply_lag_micros.value()};
}

void Pacer::ObserveIdle(const Foreground& now) {
  calm_.push_back(now);
  if (calm_.size() > kCalmReadings) calm_.pop_front();
  for (size_t i = 0; i < normal_micros_.size() && calm_.size() > 1; ++i) {
    const metrics::Distribution window = now.latencies[i] - calm_.front().latencies[i];
    normal_micros_[i] = window.Count() >= kLeastSamples ? window.QuantileMicros(0.99) : 0;
  }
  last_ = now;
  duty_ = 1;
}

void Pacer::ObserveBusy(const Foreground& now) {
  calm_.clear();
  bool suffering = now.apply_lag_micros > kMaxApplyLagMicros;
  for (size_t i = 0; i < normal_micros_.size(); ++i) {
    if (!Suffers(now.latencies[i] - last_.latencies[i], normal_micros_[i])) continue;
    suffering = true;
    if (duty() == kFloor) normal_micros_[i] += (normal_micros_[i] + kSlackMicros) / kRelearnSteps;
  }
  last_ = now;
  duty_ = std::clamp(suffering ? duty() * kBackOff : duty() + kRecovery, kFloor, 1.0);
}

}  // namespace underway::job
