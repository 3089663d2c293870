#include "job/pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/background_disk.h"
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
constexpr int64_t kMaxMedianWaitMicros = 10'000;
constexpr int64_t kLeastWaitSamples = 8;
constexpr std::chrono::seconds kServingTime{3};
constexpr std::chrono::seconds kAftermath{60};  // A job leaves compactions to do.

// How the allowance moves, in doublings a second.
constexpr double kGrowth = 0.5;
constexpr double kRecovery = 6;  // While it is far below the usual.
constexpr double kMostPressure = 20;
constexpr double kUsualSeconds = 5;
constexpr double kLeastReadingSeconds = 0.04;
constexpr double kMostReadingSeconds = 0.2;

constexpr double kFloorPerCore = 0.125;
constexpr double kLeastFloor = 1;
constexpr double kLeastLimitedFloor =
    2;  // One reads while the other writes, and both mostly sleep.
// With every core busy, a quota or a host holds up the whole process. Few cores are all needed.
constexpr double kBuildFloorPerCore = 0.5;
constexpr double kLeastBuildFloor = 4;
constexpr double kSaturatedShare = 0.5;  // Of a job's time, stalled.
constexpr double kFloorFall = 10;        // Halvings a second.

constexpr double kAmbientMargin = 1.5;
constexpr double kAmbientLearningSeconds = 3;
constexpr double kCalmAmbientSeconds = 15;
constexpr double kAmbientMemorySeconds = 60;

void Approach(double& value, double goal, double part) {
  value += (goal - value) * std::min(part, 1.0);
}

// Whether the member is past its capacity: most requests wait long before it even reads them.
bool Queues(const metrics::Distribution& waits) {
  return waits.Count() >= kLeastWaitSamples && waits.QuantileMicros(0.5) > kMaxMedianWaitMicros;
}

// The cores' worth that a running total has gained.
double Gain(const std::atomic<int64_t>& nanos, int64_t& last_nanos, double seconds) {
  const int64_t before = std::exchange(last_nanos, nanos);
  return static_cast<double>(last_nanos - before) / 1e9 / seconds;
}

}  // namespace

Pacer::Pacer(int cores) : cores_(cores > 0 ? cores : AvailableCores()) {}

Foreground Foreground::Now() {
  return {Clock::now(),
          {metrics::read_latency.Read(), metrics::write_latency.Read(),
           metrics::log_sync_time.Read(), metrics::request_wait.Read()},
          metrics::apply_lag_micros.value(),
          background_disk::Limit(background_disk::kRead) ||
              background_disk::Limit(background_disk::kWrite)};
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

// Returns the requests since the last reading.
Pacer::Windows Pacer::Advance(const Foreground& now) {
  Windows windows;
  for (size_t kind = 0; kind < windows.size(); ++kind) {
    windows[kind] = now.latencies[kind] - last_.latencies[kind];
  }
  last_ = now;
  if (std::ranges::any_of(windows, &metrics::Distribution::Count)) served_at_ = now.time;
  return windows;
}

Deadline Pacer::protect_disk_until() const {
  return std::min(served_at_ + kServingTime, busy_at_ + kAftermath);
}

void Pacer::ObserveIdle(const Foreground& now) {
  const double seconds = Seconds(now.time - last_.time).count();
  const Windows windows = Advance(now);
  for (size_t kind = 0; kind < windows.size(); ++kind) {
    normals_[kind].Learn(windows[kind], seconds, /*disturbed=*/false);
  }
  Approach(calm_ambient_, kAmbientMargin * Pressure(windows), seconds / kCalmAmbientSeconds);
  ambient_ = calm_ambient_;
  usual_ = kUnlimited;
  untroubled_ = true;
  building_ = false;
  disk_factor_ = 1;
  const bool requests = std::ranges::any_of(windows, &metrics::Distribution::Count);
  allowance_ = requests ? Floor(/*building=*/false) : kUnlimited;
}

void Pacer::ObserveBusy(const Foreground& now, bool building) {
  busy_at_ = now.time;
  if (!std::exchange(building_, building) && building) {
    allowance_ = usual_ = std::max<double>(allowance_, Floor(building));
  }
  const double seconds = Seconds(now.time - last_.time).count();
  if (seconds < kLeastReadingSeconds) return;
  // A job that hardly works is not why requests are slow.
  const bool faint = allowance_ <= 2 * kLowestFloor;
  const Windows windows = Advance(now);
  for (size_t kind = 0; kind < windows.size(); ++kind) {
    const bool guess = normals_[kind].micros() == 0 && allowance_ <= Floor(building);
    normals_[kind].Learn(windows[kind], seconds, /*disturbed=*/!faint && !guess);
  }

  const double step = std::min(seconds, kMostReadingSeconds);
  const double used = Gain(usage_.worked_nanos, worked_nanos_, seconds);
  const double stalled = Gain(usage_.stalled_nanos, stalled_nanos_, seconds);
  const bool lagging =
      now.apply_lag_micros > kMaxApplyLagMicros || Queues(windows[Foreground::kWaits]);
  const double own = OwnPressure(Pressure(windows), faint, step);
  const double pressure = lagging ? kMostPressure : own;
  if (now.disk_limited) {
    disk_factor_ = 1;
  } else if (stalled > kSaturatedShare * used) {
    if (pressure > 1 && Floor(building) > kLowestFloor)
      disk_factor_ /= std::exp2(kFloorFall * step);
  } else if (used > 0) {
    disk_factor_ = std::min(1.0, disk_factor_ * std::exp2(kGrowth * step));
  }
  Adjust(pressure, used, Floor(building && !lagging), step);
}

double Pacer::Floor(bool building) const {
  const double least = last_.disk_limited ? kLeastLimitedFloor : kLeastFloor;
  const double floor = building ? std::max(kLeastBuildFloor, kBuildFloorPerCore * cores_)
                                : std::max(least, kFloorPerCore * cores_);
  return std::max(kLowestFloor, std::min(floor, kUnlimited) * disk_factor_);
}

// Requests come in bad spells even without a job, and yielding to those would help nobody.
double Pacer::OwnPressure(double pressure, bool faint, double seconds) {
  if (faint) {
    Approach(ambient_, kAmbientMargin * pressure, seconds / kAmbientLearningSeconds);
  } else {
    Approach(ambient_, calm_ambient_, seconds / kAmbientMemorySeconds);
  }
  return pressure / std::clamp(ambient_, 1.0, kMostPressure / 2);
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

void Pacer::Adjust(double pressure, double used, double floor, double seconds) {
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
  allowance_ = std::clamp(allowance, floor, kUnlimited);
  usual_ *= std::pow(allowance_ / usual_, seconds / kUsualSeconds);
}

}  // namespace underway::job
