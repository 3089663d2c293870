#include "job/pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/pool.h"

namespace underway::job {
namespace {

using Seconds = std::chrono::duration<double>;

// What is normal: the upper quartile of the p99s of this many periods.
constexpr size_t kPeriods = 30;
constexpr double kLeastPeriodSeconds = 0.9;
constexpr double kMostPeriodSeconds = 5;
constexpr int64_t kPeriodSamples = 100;

// What is slow.
constexpr double kSlowFactor = 1.2;
constexpr double kSlackMicros = 500;
constexpr double kSlowWhenUnknownMicros = 10'000;
constexpr double kSlowShare = 0.01;
constexpr int64_t kMaxApplyLagMicros = 100'000;

// How the allowance moves, in doublings a second.
constexpr double kGrowth = 0.5;
constexpr double kRecovery = 6;  // While it is far below the usual.
constexpr double kMostPressure = 20;
constexpr double kUsualSeconds = 5;
constexpr double kLeastReadingSeconds = 0.04;
constexpr double kMostReadingSeconds = 0.2;

constexpr double kFloorPerCore = 0.125;
constexpr double kBuildFloorPerCore = 2;  // Workers also wait for the disk.
constexpr double kSaturatedShare = 0.5;   // Of a job's time, stalled.
// In halvings a second.
constexpr double kDiskFloorFall = 10;
constexpr double kBuildFloorFall = 0.2;

constexpr double kAmbientMargin = 1.5;
constexpr double kAmbientLearningSeconds = 3;
constexpr double kAmbientMemorySeconds = 60;

// The cores' worth that a running total has gained.
double Gain(const std::atomic<int64_t>& nanos, int64_t& last_nanos, double seconds) {
  const int64_t before = std::exchange(last_nanos, nanos);
  return static_cast<double>(last_nanos - before) / 1e9 / seconds;
}

}  // namespace

Pacer::Pacer(int cores)
    : usual_floor_(kFloorPerCore * (cores > 0 ? cores : AvailableCores())),
      first_build_floor_(usual_floor_ / kFloorPerCore * kBuildFloorPerCore) {}

Foreground Foreground::Now() {
  return {Clock::now(),
          {metrics::read_latency.Read(), metrics::write_latency.Read(),
           metrics::log_sync_time.Read(), metrics::request_wait.Read()},
          metrics::apply_lag_micros.value()};
}

void Pacer::Normal::Learn(const metrics::Distribution& window, double seconds, bool disturbed) {
  for (size_t i = 0; i < window.counts.size(); ++i) gathered_.counts[i] += window.counts[i];
  seconds_ += seconds;
  disturbed_ = disturbed_ || disturbed;
  if (seconds_ < (gathered_.Count() < kPeriodSamples ? kMostPeriodSeconds : kLeastPeriodSeconds)) {
    return;
  }
  const int64_t p99 = std::exchange(gathered_, {}).QuantileMicros(1 - kSlowShare);
  seconds_ = 0;
  // Jobs only slow requests down, so much faster ones show that what was learnt is out of date.
  if (std::exchange(disturbed_, false) && static_cast<double>(2 * p99) >= micros_) return;
  if (p99 == 0) return;
  recent_.push_back(p99);
  if (recent_.size() > kPeriods) recent_.pop_front();
  std::vector<int64_t> sorted(recent_.begin(), recent_.end());
  std::ranges::sort(sorted);
  micros_ = static_cast<double>(sorted[(sorted.size() - 1) * 3 / 4]);
}

void Pacer::ObserveIdle(const Foreground& now) {
  const double seconds = Seconds(now.time - last_.time).count();
  bool requests = false;
  for (size_t kind = 0; kind < normals_.size(); ++kind) {
    const metrics::Distribution window = now.latencies[kind] - last_.latencies[kind];
    normals_[kind].Learn(window, seconds, /*disturbed=*/false);
    requests = requests || window.Count() > 0;
  }
  last_ = now;
  usual_ = kUnlimited;
  untroubled_ = true;
  building_ = false;
  build_floor_ = first_build_floor_;
  disk_factor_ = ambient_ = 1;
  allowance_ = requests ? usual_floor_ : kUnlimited;
}

void Pacer::ObserveBusy(const Foreground& now, bool building) {
  if (std::exchange(building_, building) != building && building) {
    allowance_ = std::max<double>(allowance_, build_floor_ * disk_factor_);
  }
  const double seconds = Seconds(now.time - last_.time).count();
  if (seconds < kLeastReadingSeconds) return;
  // A job that hardly works is not why requests are slow.
  const bool faint = allowance_ <= 2 * kLowestFloor;
  Windows windows;
  for (size_t kind = 0; kind < windows.size(); ++kind) {
    windows[kind] = now.latencies[kind] - last_.latencies[kind];
    const bool guess = normals_[kind].micros() == 0 && allowance_ <= usual_floor_;
    normals_[kind].Learn(windows[kind], seconds, /*disturbed=*/!faint && !guess);
  }
  last_ = now;

  const double step = std::min(seconds, kMostReadingSeconds);
  double pressure = Pressure(windows);
  ambient_ += faint ? (kAmbientMargin * pressure - ambient_) * step / kAmbientLearningSeconds
                    : -ambient_ * step / kAmbientMemorySeconds;
  ambient_ = std::clamp(ambient_, 1.0, kMostPressure / 2);
  pressure = now.apply_lag_micros > kMaxApplyLagMicros ? kMostPressure : pressure / ambient_;

  const double used = Gain(usage_.worked_nanos, worked_nanos_, seconds);
  MoveFloors(pressure, used, Gain(usage_.stalled_nanos, stalled_nanos_, seconds), step);
  Adjust(pressure, used, step);
}

void Pacer::MoveFloors(double pressure, double used, double stalled, double seconds) {
  build_floor_ *= std::exp2((pressure > 1 ? -kBuildFloorFall : kGrowth) * seconds);
  build_floor_ = std::clamp(build_floor_, usual_floor_, first_build_floor_);
  const double floor = building_ ? build_floor_ : usual_floor_;
  if (used > 0) {
    const bool saturated = stalled > kSaturatedShare * used;
    disk_factor_ *= std::exp2((saturated ? -kDiskFloorFall : kGrowth) * seconds);
  }
  disk_factor_ = std::clamp(disk_factor_, kLowestFloor / floor, 1.0);
  floor_ = std::clamp(floor * disk_factor_, kLowestFloor, kUnlimited);
}

double Pacer::SlowMicros(size_t kind) const {
  const double normal = normals_[kind].micros();
  if (normal == 0) return kSlowWhenUnknownMicros;
  // A sync, or the wait in the socket, is only part of what a request waits for.
  const double request =
      std::max(normals_[Foreground::kReads].micros(), normals_[Foreground::kWrites].micros());
  const double spare = kind >= Foreground::kSyncs ? std::max(normal, request) : normal;
  return normal + (kSlowFactor - 1) * spare + kSlackMicros;
}

// The share of slow requests over the share that is allowed, for the kind that fares worst.
double Pacer::Pressure(const Windows& windows) const {
  double pressure = 0;
  for (size_t kind = 0; kind < windows.size(); ++kind) {
    const metrics::Distribution& window = windows[kind];
    int64_t slow = 0;
    for (size_t bucket = metrics::Distribution::BucketOf(std::llround(SlowMicros(kind))) + 1;
         bucket < window.counts.size(); ++bucket) {
      slow += window.counts[bucket];
    }
    if (slow == 0) continue;
    const double allowed = kSlowShare * static_cast<double>(window.Count());
    pressure = std::max(pressure, static_cast<double>(slow) / allowed);
  }
  return std::min(pressure, kMostPressure);
}

void Pacer::Adjust(double pressure, double used, double seconds) {
  double allowance = allowance_;
  const bool wanted = usage_.held_back.exchange(false);
  if (pressure > 1) {
    if (std::exchange(untroubled_, false)) usual_ = allowance;
    // Taking away what the workers did not use would change nothing.
    allowance = std::clamp(used, allowance / 2, allowance);
    allowance *= std::exp2(kGrowth * (1 - pressure) * seconds);
  } else if (wanted) {
    allowance *=
        std::exp2((allowance < usual_ / 2 ? kRecovery : kGrowth) * (1 - pressure) * seconds);
  }
  allowance_ = std::clamp(allowance, floor_, kUnlimited);
  usual_ *= std::pow(allowance_ / usual_, seconds / kUsualSeconds);
}

}  // namespace underway::job
