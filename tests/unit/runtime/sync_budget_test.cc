#include "runtime/sync_budget.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace underway::runtime {
namespace {

constexpr double kMiB = 1 << 20;

struct Outcome {
  double bytes_per_second = 0;
  double sync_seconds = 0;
};

// A disk that takes any write at once. Its syncs slow down as writes near its bandwidth.
class CachedDisk {
 public:
  // Means over the time. The job writes `wanted` bytes a second if it may.
  Outcome Run(int seconds, double wanted) {
    const int windows = 10 * seconds;
    Outcome outcome;
    for (int i = 0; i < windows; ++i) {
      const double rate = std::min(wanted, budget.limit());
      budget.OnJobWrite(rate * Seconds(kWindow).count());
      const double sync = idle_sync_seconds / std::max(1 - rate / bandwidth, 0.02);
      syncs_.counts[metrics::Distribution::BucketOf(std::llround(1e6 * sync))] += kSyncs;
      budget.Observe(syncs_, kWindow);
      outcome.bytes_per_second += rate / windows;
      outcome.sync_seconds += sync / windows;
    }
    return outcome;
  }

  SyncBudget budget;
  double bandwidth = 300 * kMiB;
  double idle_sync_seconds = 0.0005;

 private:
  static constexpr std::chrono::milliseconds kWindow{100};
  static constexpr int kSyncs = 100;

  metrics::Distribution syncs_;
};

TEST(SyncBudget, LeavesTheLogPartOfADiskThatAJobWouldFill) {
  for (const double bandwidth : {100 * kMiB, 300 * kMiB, 1000 * kMiB}) {
    CachedDisk disk;
    disk.bandwidth = bandwidth;
    disk.Run(10, 0);
    disk.Run(30, 2 * bandwidth);
    const Outcome outcome = disk.Run(600, 2 * bandwidth);
    EXPECT_GT(outcome.bytes_per_second, 0.45 * bandwidth) << bandwidth;
    EXPECT_LT(outcome.sync_seconds, 2.5 * disk.idle_sync_seconds) << bandwidth;
  }
}

TEST(SyncBudget, DoesNotSlowAShortJob) {
  CachedDisk disk;
  disk.bandwidth = 100 * kMiB;
  disk.Run(10, 0);
  EXPECT_GE(disk.Run(1, 120 * kMiB).bytes_per_second, 119 * kMiB);
}

TEST(SyncBudget, LetsAJobHaveAFastDisk) {
  CachedDisk disk;
  disk.bandwidth = 4000 * kMiB;
  disk.Run(10, 0);
  EXPECT_GE(disk.Run(10, 500 * kMiB).bytes_per_second, 499 * kMiB);
  EXPECT_EQ(disk.budget.rate(), kUnlimited);
}

TEST(SyncBudget, SyncsThatAreSlowForAnotherReasonCostAJobLittle) {
  for (const double factor : {2.0, 3.0, 10.0}) {
    for (const auto& [spell, calm] : {std::pair(60, 0), {1, 1}, {1, 4}, {3, 3}, {10, 5}}) {
      CachedDisk disk;
      disk.bandwidth = 4000 * kMiB;
      disk.Run(10, 0);
      disk.Run(15, 200 * kMiB);
      double written = 0;
      for (int second = 0; second < 300; ++second) {
        disk.idle_sync_seconds = 0.0005 * (second % (spell + calm) < spell ? factor : 1);
        const double rate = disk.Run(1, 200 * kMiB).bytes_per_second;
        EXPECT_GE(rate, 31 * kMiB);
        written += rate;
      }
      EXPECT_GT(written / 300, 0.85 * 200 * kMiB) << factor << ' ' << spell << ' ' << calm;
    }
  }
}

TEST(SyncBudget, ForgetsTheSlowSyncsOfABulkLoad) {
  CachedDisk disk;
  disk.idle_sync_seconds = 0.01;
  disk.Run(30, 0);
  disk.idle_sync_seconds = 0.0005;
  disk.Run(5, 0);
  disk.Run(10, 600 * kMiB);
  EXPECT_LT(disk.Run(30, 600 * kMiB).sync_seconds, 2.5 * disk.idle_sync_seconds);
}

}  // namespace
}  // namespace underway::runtime
