// Decides how much jobs may work, from how the member's foreground is faring.
//
// It aims at one request in a hundred being slower than a little over the normal p99. More than
// that shrinks the allowance, in proportion, and fewer lets it grow.
//
// Invariant: the allowance never falls below a floor, so every job ends. Requests can be slow for
// reasons of their own, so that is an eighth of the cores or one worker, and sinks further only
// while the job finds the disk saturated and base/background_disk.h has no limit for it. Somebody
// is waiting for an index, so a build's floor is half the cores, or four, unless apply lags or most
// requests queue: it relies on base/background.h. No I/O and no clock.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>

#include "base/metrics.h"

namespace underway::job {

// Readings of the process's metrics.
struct Foreground {
  enum Kind { kReads, kWrites, kSyncs, kWaits, kKinds };

  static Foreground Now();

  Clock::time_point time;
  std::array<metrics::Distribution, kKinds> latencies;  // Since the start.
  int64_t apply_lag_micros = 0;
  bool disk_limited = false;  // By base/background_disk.h.
};

class Pacer {
 public:
  // In cores. A job that works a hundredth of the time cannot move a p99, even on a slow disk.
  static constexpr double kLowestFloor = 0.01;
  static constexpr double kUnlimited = 32;

  // What the workers report. Any thread.
  struct Usage {
    std::atomic<int> rounds = 0;  // Under way.
    std::atomic<int64_t> worked_nanos = 0;
    std::atomic<int64_t> stalled_nanos = 0;  // The part of that in slow reads and writes.
    std::atomic<bool> held_back = false;     // Since the last reading.
  };

  // 0: all that the process may use.
  explicit Pacer(int cores = 0);

  // One thread calls these: the first about once a second while there is no job, to learn what is
  // normal, and the second about ten times a second otherwise.
  void ObserveIdle(const Foreground& now);
  void ObserveBusy(const Foreground& now, bool building);
  // For base/background_disk.h: while there are requests, during a job and for a while after.
  Deadline protect_disk_until() const;

  // How many workers may run, or wait for the disk, at a time and on average. Any thread.
  double allowance() const { return allowance_.load(std::memory_order_relaxed); }
  Usage& usage() const { return usage_; }

 private:
  // The p99 of one kind of request, as it is without jobs.
  class Normal {
   public:
    // Requests that jobs did not disturb, or else may have.
    void Learn(const metrics::Distribution& window, double seconds, bool disturbed);
    double micros() const { return micros_; }  // 0 if unknown.

   private:
    metrics::Distribution gathered_;
    double seconds_ = 0;
    bool disturbed_ = false;
    std::deque<int64_t> recent_;  // The p99 of each second or so, oldest first.
    double micros_ = 0;
  };
  using Windows = std::array<metrics::Distribution, Foreground::kKinds>;

  Windows Advance(const Foreground& now);
  double SlowMicros(size_t kind) const;
  double Pressure(const Windows& windows) const;
  double Floor(bool building) const;
  double OwnPressure(double pressure, bool faint, double seconds);
  void Adjust(double pressure, double used, double floor, double seconds);

  const int cores_;
  bool building_ = false;
  double disk_factor_ = 1;  // Of the floor.
  // The pressure without jobs, and a margin: before this one, and also while it hardly worked.
  double calm_ambient_ = 1;
  double ambient_ = 1;
  Foreground last_;
  Clock::time_point served_at_ = Clock::time_point::min();
  Clock::time_point busy_at_ = Clock::time_point::min();
  std::array<Normal, Foreground::kKinds> normals_;
  double usual_ = kUnlimited;  // The allowance of the last several seconds.
  bool untroubled_ = true;     // Since the job began.
  std::atomic<double> allowance_ = kUnlimited;
  int64_t worked_nanos_ = 0;
  int64_t stalled_nanos_ = 0;
  mutable Usage usage_;
};

}  // namespace underway::job
