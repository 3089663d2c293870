// The policy against simulated cores, under a simulated clock.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "runtime/arrears.h"
#include "runtime/policy.h"

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

constexpr auto kSlice = 200us;

class CorePolicyTest : public testing::Test {
 protected:
  // In cores.
  struct Use {
    double upkeep = 0;
    double jobs = 0;
  };

  // Each thread runs a slice whenever the policy lets it.
  Use Run(Clock::duration length, int upkeep_threads, int job_threads) {
    std::vector<Deadline> ready(upkeep_threads + job_threads, now_);
    const auto slices = static_cast<double>(length / kSlice);
    Use use;
    for (const Deadline end = now_ + length; now_ < end;) {
      now_ += kSlice;
      used_ += requests_ * kSlice;
      for (int i = 0; i < std::ssize(ready); ++i) {
        if (ready[i] >= now_) continue;
        const bool upkeep = i < upkeep_threads;
        ready[i] = policy_.ChargeCore(upkeep ? upkeep_ : Rank::kJob, now_, kSlice);
        (upkeep ? use.upkeep : use.jobs) += 1 / slices;
        used_ += kSlice;
      }
      Observe();
    }
    return use;
  }

  void Observe() {
    if (now_.time_since_epoch() % Policy::kUseInterval == 0s) {
      policy_.ObserveUse(std::exchange(used_, {}), Policy::kUseInterval);
    }
    if (now_.time_since_epoch() % Policy::kWaitsInterval != 0s) return;
    waits_.socket.counts[metrics::Distribution::BucketOf(100)] += 80;
    waits_.socket.counts[metrics::Distribution::BucketOf(tail_ / 1us)] += 20;
    policy_.ObserveWaits(waits_, Policy::kWaitsInterval);
  }

  Policy policy_{{.cores = 4}};
  double requests_ = 0;  // In cores.
  Clock::duration tail_ = 1ms;
  Rank upkeep_ = Rank::kUpkeep;
  Waits waits_;
  Deadline now_{1h};
  Seconds used_{};
};

TEST_F(CorePolicyTest, AJobGetsWhatRequestsLeave) {
  EXPECT_GT(Run(5s, 0, 4).jobs, 3.9);
  for (requests_ = 1; requests_ <= 3; ++requests_) {
    const double left = 4 - requests_;
    const double jobs = Run(5s, 0, 4).jobs;
    EXPECT_LT(jobs, left + 0.1);
    EXPECT_GT(jobs, left - 0.1);
  }
}

TEST_F(CorePolicyTest, OnlyUrgentUpkeepComesBeforeJobs) {
  requests_ = 2;
  Run(2s, 1, 4);
  EXPECT_NEAR(Run(5s, 1, 4).upkeep, 0.25, 0.02);
  upkeep_ = Rank::kUrgentUpkeep;
  const Use use = Run(5s, 1, 4);
  EXPECT_GT(use.upkeep, 0.95);
  EXPECT_NEAR(use.jobs, 1, 0.1);
}

TEST_F(CorePolicyTest, AFlushSlowsDownAsRequestsGrow) {
  upkeep_ = Rank::kFlush;
  for (const auto& [requests, flush] : {std::pair(0.5, 1.0), {1.6, 0.8}, {3.0, 0.5}}) {
    requests_ = requests;
    Run(2s, 1, 4);
    const Use use = Run(5s, 1, 4);
    EXPECT_NEAR(use.upkeep, flush, 0.05);
    EXPECT_NEAR(use.jobs, 4 - requests - flush, 0.1);
  }
}

TEST_F(CorePolicyTest, AShortJobComesBeforeAFlushButASeriesOfThemDoesNot) {
  upkeep_ = Rank::kFlush;
  requests_ = 3;
  Run(1s, 1, 0);
  EXPECT_GT(Run(1s, 1, 4).jobs, 0.85);
  for (int i = 0; i < 3; ++i) {
    Run(200ms, 1, 0);
    Run(1s, 1, 4);
  }
  EXPECT_NEAR(Run(1s, 1, 4).upkeep, 0.5, 0.05);
  Run(6s, 1, 0);
  EXPECT_GT(Run(1s, 1, 4).jobs, 0.85);
}

TEST_F(CorePolicyTest, AJobComesBeforeAFlushForAllOfItsHeadStart) {
  upkeep_ = Rank::kFlush;
  requests_ = 3;
  policy_.cores().SetHeadStart(true);
  Run(5s, 1, 4);
  EXPECT_GT(Run(1s, 1, 4).jobs, 0.85);
  policy_.cores().SetHeadStart(false);
  EXPECT_NEAR(Run(1s, 1, 4).upkeep, 0.5, 0.05);
}

TEST_F(CorePolicyTest, AFlushGetsTheShareOfAJobThatWaits) {
  upkeep_ = Rank::kFlush;
  requests_ = 2.5;
  Run(3s, 1, 4);
  EXPECT_GT(Run(3s, 1, 0).upkeep, 0.9);
  Run(4s, 1, 0);
  EXPECT_NEAR(Run(3s, 1, 0).upkeep, 0.5, 0.05);
}

TEST_F(CorePolicyTest, OnFullCoresBothKeepTheirFloors) {
  requests_ = 4;
  Run(2s, 2, 4);
  const Use use = Run(5s, 2, 4);
  EXPECT_NEAR(use.upkeep, 0.25, 0.02);
  EXPECT_NEAR(use.jobs, 0.25, 0.02);
  upkeep_ = Rank::kUrgentUpkeep;
  EXPECT_NEAR(Run(5s, 2, 4).upkeep, 4.0 / 3, 0.02);
}

TEST_F(CorePolicyTest, AJobThatOtherProcessesStarveTakesOnlyItsFloor) {
  Arrears arrears;
  double jobs = 0;
  constexpr int kLooks = 1000;
  for (int look = 0; look < kLooks; ++look) {  // In the idle class it gets nothing.
    const double got = Run(20ms, 0, arrears.due() ? 1 : 0).jobs;
    arrears.Observe(20ms, got / policy_.cores().floor(Rank::kJob));
    policy_.cores().SetRepaying(Rank::kJob, arrears.due());
    jobs += got / kLooks;
  }
  EXPECT_NEAR(jobs, 0.25, 0.02);
  policy_.cores().SetRepaying(Rank::kJob, false);
  Run(3s, 0, 4);
  EXPECT_GT(Run(5s, 0, 4).jobs, 3.9);
}

TEST_F(CorePolicyTest, TheProcessStaysUnderItsQuota) {
  policy_.SetCeilings({.cores = 32, .quota = 2});
  requests_ = 1;
  const double jobs = Run(5s, 0, 8).jobs;
  EXPECT_LT(jobs, 0.9);
  EXPECT_GT(jobs, 0.6);
}

TEST_F(CorePolicyTest, AJobYieldsWhileRequestsQueueLongerThanWithoutIt) {
  requests_ = 1;
  tail_ = 20ms;
  Run(10s, 0, 0);
  const double whole = Run(5s, 0, 4).jobs;
  EXPECT_GT(whole, 2.7);

  tail_ = 40ms;
  Run(1s, 0, 4);
  EXPECT_NEAR(Run(5s, 0, 4).jobs, whole / 4, 0.05);

  tail_ = 20ms;
  Run(2s, 0, 4);
  EXPECT_NEAR(Run(5s, 0, 4).jobs, whole, 0.05);
}

TEST_F(CorePolicyTest, AJobYieldsWhileApplyLags) {
  waits_.apply_lag = 1s;
  Run(1s, 0, 4);
  EXPECT_NEAR(Run(5s, 0, 4).jobs, 1, 0.05);
}

}  // namespace
}  // namespace underway::runtime
