// The policy against simulated disks, under a simulated clock.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <random>
#include <vector>

#include "runtime/policy.h"

namespace underway::runtime {
namespace {

constexpr double kMiB = 1 << 20;
constexpr double kFastBytes = 2000 * kMiB;
constexpr double kLatency = 0.0005;
constexpr double kBeat = 0.1;
constexpr double kSyncBytes = 4 << 10;
constexpr double kSyncsPerSecond = 50;
constexpr double kSyncOperations = kSyncsPerSecond * kOperationsPerSync;

// Serves transfers in order. Times are in seconds.
struct Disk {
  // Returns when it ends.
  double Submit(double now, double bytes, double operations) {
    const double cost = std::max(bytes / cap.bytes, operations / cap.operations);
    free_at = std::max(free_at, now);
    for (; accident_at < free_at; accident_at += Exponential(accident_gap)) {
      if (std::fmod(accident_at, spell + calm) > spell) continue;
      free_at = std::max(free_at, accident_at + Exponential(accident_length));
    }
    if (!beats) return (free_at += std::max(cost, bytes / kFastBytes)) + kLatency;
    // Fast until a beat's allowance is spent, and then stopped until the next. What one beat
    // leaves, the next may use.
    spent_until = std::max(spent_until, std::floor(free_at / kBeat - 1) * kBeat) + cost;
    free_at = std::max(free_at, std::floor((spent_until - 1e-9) / kBeat) * kBeat);
    return (free_at += bytes / kFastBytes) + kLatency;
  }
  double Exponential(double mean) { return -mean * std::log((random() + 1.0) / 0x1p32); }

  DiskCap cap;
  bool beats = false;
  double accident_gap = 0;  // The mean time between stalls that have other causes.
  double accident_length = 0.015;
  double spell = 1;  // They come for this long, and then stay away for `calm`.
  double calm = 0;
  double accident_at = accident_gap > 0 ? 0 : kUnlimited;
  double free_at = 0;
  double spent_until = 0;
  std::mt19937 random{1};
};

struct Outcome {
  double bytes_per_second = 0;
  ByPriority<double> of;
  double sync_p99 = 0;
};

// Four workers that write, beside a log that syncs fifty times a second.
class Simulation {
 public:
  explicit Simulation(const Disk& given, const Machine& machine = {})
      : disk(given), policy_(machine) {}

  Outcome Run(double seconds, int workers, bool requests = true) {
    const double end = now_ + seconds;
    bytes_ = {};
    syncs_.clear();
    for (int i = 0; i < workers; ++i) Write(Priority::kJob, now_, end);
    for (const Priority priority : others) Write(priority, now_, end);
    if (requests) Sync(now_, end);
    while (!events_.empty()) {
      const Event event = events_.top();
      events_.pop();
      now_ = event.time;
      event.action();
    }
    std::ranges::sort(syncs_);
    for (double& bytes : bytes_.each) bytes /= seconds;
    return {std::reduce(bytes_.each.begin(), bytes_.each.end()), bytes_,
            syncs_.empty() ? 0 : syncs_[syncs_.size() * 99 / 100]};
  }

  bool operations_are_scarce() { return policy_.disk(kWrite).operations_are_scarce(); }
  void SetBacklogs(const Backlogs& backlogs) {
    policy_.SetBacklogs(Deadline(Span(now_)), backlogs);
  }

  Disk disk;
  std::vector<Priority> others;        // A thread of each writes too.
  double most_bytes = kTransferBytes;  // Of a transfer.
  double syncs_per_second = kSyncsPerSecond;
  double sync_bytes = kSyncBytes;
  double working_share = 1;  // The workers write for this part of each 1.7 seconds.

 private:
  struct Event {
    double time;
    std::function<void()> action;
    bool operator<(const Event& other) const { return time > other.time; }
  };
  static constexpr double kWorkPerTransfer = 0.002;
  static constexpr double kCycle = 1.7;

  static Clock::duration Span(double seconds) {
    return std::chrono::duration_cast<Clock::duration>(Seconds(seconds));
  }
  void At(double time, std::function<void()> action) { events_.push({time, std::move(action)}); }

  void Write(Priority priority, double time, double end) {
    if (std::fmod(time, kCycle) > working_share * kCycle) time = std::ceil(time / kCycle) * kCycle;
    if (time >= end) return;
    At(time, [=, this] {
      const double size =
          std::min(most_bytes, static_cast<double>(policy_.disk(kWrite).transfer_bytes()));
      At(disk.Submit(time, size, 1), [=, this] {
        const Deadline now(Span(now_));
        bytes_[priority] += size;
        waits_.capped_bytes[kWrite] += std::llround(size);
        Await(policy_.ChargeDisk(priority, kWrite, now, {size, 1}, Span(now_ - time)).ticket, end);
      });
    });
  }

  // As a Task does.
  void Await(WeightedQueue::Ticket ticket, double end) {
    Observe();
    const Deadline now(Span(now_));
    const double wait = Seconds(policy_.disk(kWrite).Due(now, ticket) - now).count();
    if (wait < 1e-6) return Write(ticket.priority, now_ + kWorkPerTransfer, end);
    if (now_ < end) At(now_ + std::min(wait, 0.02), [=, this] { Await(ticket, end); });
  }

  void Sync(double time, double end) {
    if (time >= end) return;
    At(time, [=, this] {
      At(disk.Submit(time, sync_bytes, kOperationsPerSync), [=, this] {
        syncs_.push_back(now_ - time);
        const int64_t micros = std::llround(1e6 * (now_ - time));
        ++waits_.log_syncs.counts[metrics::Distribution::BucketOf(micros)];
        waits_.log_bytes += std::llround(sync_bytes - kSyncBytes);
        waits_.capped_bytes[kWrite] += std::llround(sync_bytes);
        if (bytes_[Priority::kJob] == 0) Observe();
      });
      Sync(time + disk.Exponential(1 / syncs_per_second), end);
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
  ByPriority<double> bytes_;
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
    EXPECT_GT(outcome.bytes_per_second, 0.8 * (cap - kSyncsPerSecond * kSyncBytes)) << cap;
    EXPECT_LT(outcome.sync_p99, cap < 16 * kMiB ? 0.02 : 0.003) << cap;
  }
}

TEST(DiskPolicy, StaysJustUnderACapOnOperationsThatBeats) {
  for (const double cap : {600.0, 1000.0}) {
    Simulation simulation({.cap = {.operations = cap}, .beats = true});
    const Outcome outcome = RunJob(simulation);
    EXPECT_GT(outcome.bytes_per_second, 0.75 * (cap - kSyncOperations) * kTransferBytes) << cap;
    EXPECT_LT(outcome.sync_p99, 0.003) << cap;
  }
}

TEST(DiskPolicy, FindsACapSoonEnoughForAShortJobThatWritesInBursts) {
  for (const DiskCap cap : {DiskCap{.bytes = 64 * kMiB}, DiskCap{.operations = 800}}) {
    for (const double share : {0.3, 0.5, 0.8, 1.0}) {
      Simulation simulation({.cap = cap, .beats = true});
      simulation.working_share = share;
      const Outcome outcome = RunJob(simulation, 45);
      const double left = std::min(cap.bytes, (cap.operations - kSyncOperations) * kTransferBytes);
      EXPECT_GT(outcome.bytes_per_second, 0.75 * share * left) << share;
      EXPECT_LT(outcome.sync_p99, 0.003) << share;
    }
  }
}

TEST(DiskPolicy, LearnsWhichIsCappedWhenTransfersChangeSize) {
  for (const DiskCap cap : {DiskCap{.bytes = 30 * kMiB}, DiskCap{.operations = 600}}) {
    Simulation simulation({.cap = cap, .beats = true});
    RunJob(simulation, 20);
    for (const double size : {kTransferBytes / 8, kTransferBytes, kTransferBytes / 4}) {
      simulation.most_bytes = size;
      const Outcome outcome = simulation.Run(60, 4);
      const double left = std::min(cap.bytes, (cap.operations - kSyncOperations) * size);
      EXPECT_GT(outcome.bytes_per_second, 0.75 * left) << size;
      EXPECT_LT(outcome.sync_p99, 0.003) << size;
    }
  }
}

TEST(DiskPolicy, ReturnsToLargeTransfersIfFewOperationsAreLeft) {
  Simulation simulation({.cap = {.operations = kSyncOperations + 100}, .beats = true});
  EXPECT_GT(RunJob(simulation).bytes_per_second, 60 * kTransferBytes);
}

TEST(DiskPolicy, KeepsTheQueueOfASmoothDiskShort) {
  for (const DiskCap cap : {DiskCap{.bytes = 64 * kMiB}, DiskCap{.operations = 1200}}) {
    Simulation simulation({.cap = cap});
    const double transfer = std::max(kTransferBytes / cap.bytes, 1 / cap.operations);
    const Outcome outcome = RunJob(simulation);
    EXPECT_GT(outcome.bytes_per_second, 0.5 * kTransferBytes / transfer);
    EXPECT_LT(outcome.sync_p99, 0.012 + transfer);
  }
}

TEST(DiskPolicy, NeverMeetsACapThatTheMachineStates) {
  for (const DiskCap cap : {DiskCap{.bytes = 64 * kMiB}, DiskCap{.operations = 600}}) {
    Simulation simulation({.cap = cap, .beats = true}, {.disk = {cap, cap}});
    const Outcome outcome = RunJob(simulation, 2);
    EXPECT_GT(outcome.bytes_per_second, 0.8 * std::min(cap.bytes, 64 * kMiB));
    EXPECT_LT(outcome.sync_p99, 0.003);
  }
}

TEST(DiskPolicy, TakesWhatTheLogLeavesOfAStatedCapAndSeesNoOtherCap) {
  for (const double log_share : {0.05, 0.4}) {
    const DiskCap cap{.bytes = 10 * kMiB};
    Simulation simulation({.cap = cap, .beats = true, .accident_gap = 0.5}, {.disk = {cap, cap}});
    simulation.syncs_per_second = log_share * cap.bytes / kSyncBytes;
    const double share = RunJob(simulation).bytes_per_second / cap.bytes;
    EXPECT_NEAR(share, 0.93 - log_share, 0.03);
    EXPECT_FALSE(simulation.operations_are_scarce());
  }
}

// Requests wait behind background reads, and so get only what those leave.
TEST(DiskPolicy, GivesWaySoonWhenRequestsWantFarMoreOfAStatedCap) {
  constexpr double kCap = 10 * kMiB;
  constexpr Seconds kTick = Policy::kWaitsInterval;
  DiskQueue queue;
  queue.SetCeiling({.bytes = kCap});
  Deadline now;
  // Returns for how long requests got less than they wanted.
  const auto run = [&](double wanted) {
    Seconds starved{};
    for (int tick = 0; tick < 300; ++tick) {
      const double background = std::min(queue.rate(), kCap - wanted / 4);
      const double served = std::min(wanted, kCap - background);
      if (served < wanted) starved += kTick;
      queue.Charge(now += Policy::kWaitsInterval, Priority::kUpkeep,
                   {background * kTick.count(), 1}, {});
      queue.Observe(kTick, {}, (background + served) * kTick.count(), /*shared=*/true);
    }
    EXPECT_NEAR(queue.rate() + wanted, 0.95 * kCap, 0.01 * kCap);
    return starved;
  };
  run(0.25 * kCap);
  EXPECT_LT(run(0.55 * kCap).count(), 1);
  run(0.25 * kCap);
  EXPECT_LT(run(0.8 * kCap).count(), 1.5);
}

TEST(DiskPolicy, KnowsWhenOperationsAreScarce) {
  const DiskCap cap{.bytes = 125 * kMiB, .operations = 600};
  Simulation simulation({.cap = cap, .beats = true}, {.disk = {cap, cap}});
  RunJob(simulation, 2);
  EXPECT_TRUE(simulation.operations_are_scarce());
}

TEST(DiskPolicy, StallsWithOtherCausesCostAJobLittle) {
  for (const double gap : {2.0, 0.5, 0.1}) {
    const double alone = Simulation({.accident_gap = gap}).Run(120, 4, false).bytes_per_second;
    Simulation simulation({.accident_gap = gap});
    EXPECT_GT(RunJob(simulation).bytes_per_second, 0.8 * alone) << gap;
  }
}

// Such a host held a job at a tenth of its speed for minutes.
TEST(DiskPolicy, ANoisyHostDoesNotPassForACap) {
  for (const double length : {0.01, 0.04, 0.2}) {
    for (const double gap : {0.5 * length, length, 3 * length}) {
      for (const auto& [spell, calm] : {std::pair(1.0, 0.0), {0.5, 1.0}, {2.0, 2.0}, {10.0, 5.0}}) {
        const Disk noisy{
            .accident_gap = gap, .accident_length = length, .spell = spell, .calm = calm};
        const double alone = Simulation(noisy).Run(130, 4, false).bytes_per_second;
        Simulation simulation(noisy);
        EXPECT_GT(RunJob(simulation).bytes_per_second, 0.8 * alone)
            << length << ' ' << gap << ' ' << spell;
      }
    }
  }
}

TEST(DiskPolicy, FindsACapOnANoisyHost) {
  Simulation simulation(
      {.cap = {.bytes = 32 * kMiB}, .beats = true, .accident_gap = 0.2, .accident_length = 0.005});
  const Outcome outcome = RunJob(simulation);
  EXPECT_GT(outcome.bytes_per_second, 0.8 * 32 * kMiB);
  EXPECT_LT(outcome.sync_p99, 0.02);
}

TEST(DiskPolicy, SharesFollowBacklogsAndNotThreadsAndLeaveNothingUnused) {
  const DiskCap cap{.bytes = 32 * kMiB};
  Simulation simulation({.cap = cap, .beats = true}, {.disk = {cap, cap}});
  const double all = RunJob(simulation, 20).bytes_per_second;
  simulation.others = {Priority::kFlush, Priority::kCopy, Priority::kUpkeep};
  for (const Backlogs backlogs : {Backlogs{},
                                  {.flushes = 0.4},
                                  {.compactions = 0.6},
                                  {.flush_is_awaited = true},
                                  {.flushes = 1, .compactions = 1}}) {
    simulation.SetBacklogs(backlogs);
    const Outcome outcome = simulation.Run(60, 4);
    const ByPriority<Share> shares = SharesFor(backlogs);
    double weights = 0;
    for (const Share& share : shares.each) weights += share.weight;
    for (const Priority priority : kPriorities) {
      EXPECT_NEAR(outcome.of[priority] / all, shares[priority].weight / weights, 0.01);
    }
    EXPECT_LT(outcome.sync_p99, 0.003);
  }
  simulation.others = {Priority::kUpkeep};
  simulation.SetBacklogs({});
  EXPECT_NEAR(simulation.Run(60, 0).bytes_per_second / all, 1, 0.01);
}

TEST(DiskPolicy, AFlushNearAStallKeepsItsFloorWhateverTheLogTakes) {
  const DiskCap cap{.bytes = 32 * kMiB};
  Simulation simulation({}, {.disk = {cap, cap}});
  simulation.sync_bytes = cap.bytes / kSyncsPerSecond;
  simulation.others = {Priority::kFlush};
  simulation.SetBacklogs({.flushes = 1});
  EXPECT_GT(simulation.Run(60, 4).of[Priority::kFlush], 0.3 * cap.bytes);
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

// Two accidents in a row can also pass for a cap.
TEST(DiskPolicy, DropsALimitSoonAfterPassingItsCapacity) {
  Simulation simulation({.cap = {.bytes = 100 * kMiB}, .beats = true});
  RunJob(simulation, 5);
  simulation.disk.cap = {};
  simulation.Run(60, 4);
  EXPECT_GT(simulation.Run(5, 4).bytes_per_second, 300 * kMiB);
}

TEST(DiskPolicy, AMomentsSlownessOfAFastDiskIsSoonForgotten) {
  Simulation simulation({});
  const double fast = RunJob(simulation, 10).bytes_per_second;
  simulation.disk.cap.bytes = fast / 3;
  simulation.disk.beats = true;
  simulation.Run(3, 4);
  simulation.disk.cap = {};
  simulation.Run(3, 4);
  EXPECT_GT(simulation.Run(10, 4).bytes_per_second, 0.9 * fast);
}

// Work that keeps to a limit moves the same rate through any stall, just as it would under a cap.
TEST(DiskPolicy, SlightStallsDoNotConfirmWhatABadStartSuggested) {
  for (const double gap : {0.03, 0.05, 0.1}) {
    for (const double start : {0.6, 0.8, 1.0, 1.2}) {
      const Disk busy{.accident_gap = gap, .accident_length = 0.005};
      const double alone = Simulation(busy).Run(20, 4, false).bytes_per_second;
      Simulation simulation(busy);
      simulation.disk.cap.bytes = 6 * kMiB;
      RunJob(simulation, start);
      simulation.disk.cap = {};
      simulation.Run(8, 4);
      EXPECT_GT(simulation.Run(10, 4).bytes_per_second, 0.6 * alone) << gap << ' ' << start;
    }
  }
}

TEST(DiskPolicy, TakesWhatABulkLoadLeavesWhenItEnds) {
  Simulation simulation({.cap = {.bytes = 200 * kMiB}, .beats = true});
  simulation.syncs_per_second = 500;
  simulation.sync_bytes = 300 << 10;
  EXPECT_LT(RunJob(simulation, 100).bytes_per_second, 60 * kMiB);
  simulation.sync_bytes = kSyncBytes;
  simulation.Run(5, 4);
  EXPECT_GT(simulation.Run(10, 4).bytes_per_second, 150 * kMiB);
}

TEST(DiskPolicy, WithoutRequestsAJobHasTheWholeDisk) {
  Simulation simulation({.cap = {.bytes = 64 * kMiB}, .beats = true});
  RunJob(simulation, 20);
  EXPECT_GT(simulation.Run(60, 4, /*requests=*/false).bytes_per_second, 63 * kMiB);
}

}  // namespace
}  // namespace underway::runtime
