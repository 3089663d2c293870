// The policy against simulated disks, under a simulated clock.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <queue>
#include <random>
#include <vector>

#include "runtime/policy.h"

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

constexpr double kMiB = 1 << 20;
constexpr double kFastBytes = 2000 * kMiB;
constexpr double kLatency = 0.0005;
constexpr double kBeat = 0.1;
constexpr double kSyncBytes = 4 << 10;

// Serves transfers in order. Times are in seconds.
struct Disk {
  // Returns when it ends.
  double Submit(double now, double bytes) {
    const double cost = std::max(bytes / cap.bytes, 1 / cap.operations);
    free_at = std::max(free_at, now);
    for (; accident_at < free_at; accident_at += Exponential(accident_gap)) {
      free_at = std::max(free_at, accident_at + Exponential(0.015));
    }
    if (!beats) return (free_at += std::max(cost, bytes / kFastBytes)) + kLatency;
    // Fast until a beat's allowance is spent, and then stopped until the next.
    spent_until = std::max(spent_until, std::floor(free_at / kBeat) * kBeat) + cost;
    free_at = std::max(free_at, std::floor((spent_until - 1e-9) / kBeat) * kBeat);
    return (free_at += bytes / kFastBytes) + kLatency;
  }
  double Exponential(double mean) { return -mean * std::log((random() + 1.0) / 0x1p32); }

  DiskCap cap;
  bool beats = false;
  double accident_gap = 0;  // The mean time between stalls that have other causes.
  double accident_at = accident_gap > 0 ? 0 : kUnlimited;
  double free_at = 0;
  double spent_until = 0;
  std::mt19937 random{1};
};

struct Outcome {
  double bytes_per_second = 0;
  double sync_p99 = 0;
};

// Four workers that write, beside a log that syncs a hundred times a second.
class Simulation {
 public:
  explicit Simulation(const Disk& given, const Machine& machine = {})
      : disk(given), policy_(machine) {}

  Outcome Run(double seconds, int workers, bool requests = true) {
    const double end = now_ + seconds;
    bytes_ = 0;
    syncs_.clear();
    for (int i = 0; i < workers; ++i) Write(now_, end);
    if (requests) Sync(now_, end);
    while (!events_.empty()) {
      const Event event = events_.top();
      events_.pop();
      now_ = event.time;
      event.action();
    }
    std::ranges::sort(syncs_);
    return {bytes_ / seconds, syncs_.empty() ? 0 : syncs_[syncs_.size() * 99 / 100]};
  }

  Disk disk;

 private:
  struct Event {
    double time;
    std::function<void()> action;
    bool operator<(const Event& other) const { return time > other.time; }
  };
  static constexpr double kWorkPerTransfer = 0.002;

  static Clock::duration Span(double seconds) {
    return std::chrono::duration_cast<Clock::duration>(Seconds(seconds));
  }
  void At(double time, std::function<void()> action) { events_.push({time, std::move(action)}); }

  void Write(double time, double end) {
    if (time >= end) return;
    At(time, [=, this] {
      const size_t size = policy_.transfer_bytes(kWrite);
      At(disk.Submit(time, static_cast<double>(size)), [=, this] {
        const Deadline now(Span(now_));
        bytes_ += static_cast<double>(size);
        policy_.ChargeCore(Priority::kJob, now, {});
        const Deadline until = policy_.ChargeDisk(kWrite, now, size, Span(now_ - time));
        Observe();
        Write(std::max(now_, Seconds(until.time_since_epoch()).count()) + kWorkPerTransfer, end);
      });
    });
  }

  void Sync(double time, double end) {
    if (time >= end) return;
    At(time, [=, this] {
      At(disk.Submit(time, kSyncBytes), [=, this] {
        syncs_.push_back(now_ - time);
        ++waits_.log_sync.counts[metrics::Distribution::BucketOf(Span(now_ - time) / 1us)];
        if (bytes_ == 0) Observe();
      });
      Sync(time + disk.Exponential(0.01), end);
    });
  }

  void Observe() {
    if (Seconds(now_ - observed_) < Policy::kWaitsInterval) return;
    policy_.ObserveWaits(waits_, Seconds(now_ - std::exchange(observed_, now_)));
  }

  Policy policy_;
  Waits waits_;
  std::priority_queue<Event> events_;
  double now_ = 1;
  double observed_ = 1;
  double bytes_ = 0;
  std::vector<double> syncs_;
};

Outcome RunJob(Simulation& simulation, double seconds = 120) {
  simulation.Run(10, 0);
  return simulation.Run(seconds, 4);
}

TEST(DiskPolicy, StaysJustUnderACapOnBytesThatBeats) {
  for (const double cap : {4 * kMiB, 16 * kMiB, 64 * kMiB, 125 * kMiB, 300 * kMiB}) {
    Simulation simulation({.cap = {.bytes = cap}, .beats = true});
    const Outcome outcome = RunJob(simulation);
    EXPECT_GT(outcome.bytes_per_second, 0.8 * (cap - 100 * kSyncBytes)) << cap;
    EXPECT_LT(outcome.sync_p99, cap < 16 * kMiB ? 0.02 : 0.003) << cap;
  }
}

TEST(DiskPolicy, StaysJustUnderACapOnOperationsThatBeats) {
  for (const double cap : {500.0, 1000.0}) {
    Simulation simulation({.cap = {.operations = cap}, .beats = true});
    const Outcome outcome = RunJob(simulation);
    EXPECT_GT(outcome.bytes_per_second, 0.75 * (cap - 100) * kTransferBytes) << cap;
    EXPECT_LT(outcome.sync_p99, 0.003) << cap;
  }
}

TEST(DiskPolicy, ReturnsToLargeTransfersIfFewOperationsAreLeft) {
  Simulation simulation({.cap = {.operations = 200}, .beats = true});
  EXPECT_GT(RunJob(simulation).bytes_per_second, 60 * kTransferBytes);
}

TEST(DiskPolicy, KeepsTheQueueOfASmoothDiskShort) {
  for (const DiskCap cap : {DiskCap{.bytes = 64 * kMiB}, DiskCap{.operations = 400}}) {
    Simulation simulation({.cap = cap});
    const double transfer = std::max(kTransferBytes / cap.bytes, 1 / cap.operations);
    const Outcome outcome = RunJob(simulation);
    EXPECT_GT(outcome.bytes_per_second, 0.5 * kTransferBytes / transfer);
    EXPECT_LT(outcome.sync_p99, 0.012 + transfer);
  }
}

TEST(DiskPolicy, NeverMeetsACapThatTheMachineStates) {
  const DiskCap cap{.bytes = 64 * kMiB};
  Simulation simulation({.cap = cap, .beats = true}, {.disk = {cap, cap}});
  const Outcome outcome = RunJob(simulation, 2);
  EXPECT_GT(outcome.bytes_per_second, 0.8 * cap.bytes);
  EXPECT_LT(outcome.sync_p99, 0.003);
}

TEST(DiskPolicy, StallsWithOtherCausesCostAJobLittle) {
  for (const double gap : {2.0, 0.5, 0.1}) {
    const double alone = Simulation({.accident_gap = gap}).Run(120, 4, false).bytes_per_second;
    Simulation simulation({.accident_gap = gap});
    EXPECT_GT(RunJob(simulation).bytes_per_second, 0.8 * alone) << gap;
  }
}

TEST(DiskPolicy, FollowsACapThatChanges) {
  Simulation simulation({.cap = {.bytes = 200 * kMiB}, .beats = true});
  RunJob(simulation, 60);
  for (const double cap : {64 * kMiB, 200 * kMiB}) {
    simulation.disk.cap.bytes = cap;
    simulation.Run(120, 4);
    const Outcome outcome = simulation.Run(60, 4);
    EXPECT_GT(outcome.bytes_per_second, 0.8 * cap);
    EXPECT_LT(outcome.sync_p99, 0.003);
  }
}

TEST(DiskPolicy, WithoutRequestsAJobHasTheWholeDisk) {
  Simulation simulation({.cap = {.bytes = 64 * kMiB}, .beats = true});
  RunJob(simulation, 20);
  EXPECT_GT(simulation.Run(60, 4, /*requests=*/false).bytes_per_second, 63 * kMiB);
}

}  // namespace
}  // namespace underway::runtime
