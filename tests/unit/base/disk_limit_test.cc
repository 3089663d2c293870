#include "base/disk_limit.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace underway {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr double kMiB = 1 << 20;
constexpr auto kPeriod = 100ms;

// One thread of background work on a capped disk, in simulated time.
class DiskLimitTest : public testing::Test {
 protected:
  struct Outcome {
    double mib_per_second = 0;
    double stalled_share = 0;
    Clock::duration longest_stall{};
  };

  Outcome Work(Clock::duration length) {
    const Clock::time_point began = now_;
    double moved = 0;
    Clock::duration stalled{};
    Outcome outcome;
    while (now_ < began + length) {
      const double bytes = std::clamp(limit_.rate().value_or(1e9) / 200, kMiB / 32, kMiB / 2);
      now_ += std::chrono::duration_cast<Clock::duration>(Seconds(bytes / kMiB / able_mib_));
      const Clock::duration stall = Spend(bytes);
      const Clock::duration wait = latency_ + stall + Accident();
      now_ += wait;
      limit_.Waited(now_, wait);
      now_ = std::max(now_, limit_.Charge(now_, static_cast<uint64_t>(bytes)));
      moved += bytes;
      stalled += stall;
      outcome.longest_stall = std::max(outcome.longest_stall, stall);
    }
    outcome.mib_per_second = moved / kMiB / Seconds(now_ - began).count();
    outcome.stalled_share = Seconds(stalled) / (now_ - began);
    return outcome;
  }

  // How long the cap holds these bytes back. Each period brings an allowance, and little is kept.
  Clock::duration Spend(double bytes) {
    const double allowance = cap_mib_ * kMiB * Seconds(kPeriod).count();
    while (refilled_at_ + kPeriod <= now_ || credit_ < bytes) {
      refilled_at_ += kPeriod;
      credit_ = std::min(credit_, std::max(allowance * 3 / 4, bytes)) + allowance;
    }
    credit_ -= bytes;
    return std::max(Clock::duration::zero(), refilled_at_ - now_);
  }

  Clock::duration Accident() {
    if (now_ < next_accident_) return {};
    next_accident_ = now_ + accident_gap_ * (50 + random_() % 100) / 100;
    return accident_;
  }

  void HaveAccidents(Clock::duration length, Clock::duration gap) {
    accident_ = length;
    accident_gap_ = gap;
    next_accident_ = now_ + gap;
  }

  DiskLimit limit_;
  Clock::time_point now_ = Clock::time_point(1h);
  double cap_mib_ = 1e6;
  double able_mib_ = 500;  // What the thread could move.
  Clock::duration latency_ = 100us;

 private:
  Clock::time_point refilled_at_ = now_ - 1s;
  double credit_ = 0;
  Clock::duration accident_{};
  Clock::duration accident_gap_{};
  Deadline next_accident_ = kNoDeadline;
  std::minstd_rand random_{1};
};

TEST_F(DiskLimitTest, LeavesAFastDiskAloneThroughShortAccidents) {
  HaveAccidents(15ms, 500ms);
  Work(60s);
  EXPECT_FALSE(limit_.rate());
}

TEST_F(DiskLimitTest, LongAccidentsCostAFastDiskLittle) {
  const double unharmed = Work(5s).mib_per_second;
  HaveAccidents(80ms, 5s);
  EXPECT_GT(Work(120s).mib_per_second, 0.9 * unharmed);
}

TEST_F(DiskLimitTest, KeepsJustUnderACap) {
  for (const double cap : {2, 8, 64, 250}) {
    limit_ = {};
    cap_mib_ = cap;
    Work(10s);
    const Outcome outcome = Work(120s);
    EXPECT_GT(outcome.mib_per_second, 0.85 * cap) << cap;
    EXPECT_LT(outcome.stalled_share, 0.005) << cap;
    EXPECT_LT(outcome.longest_stall, 50ms) << cap;
  }
}

TEST_F(DiskLimitTest, FindsACapWithFewStalls) {
  cap_mib_ = 64;
  const Outcome outcome = Work(10s);
  EXPECT_GT(outcome.mib_per_second, 0.8 * cap_mib_);
  EXPECT_LT(outcome.stalled_share, 0.02);
}

TEST_F(DiskLimitTest, FollowsACapThatChanges) {
  for (const double cap : {64, 4, 200, 150, 16}) {
    cap_mib_ = cap;
    Work(30s);
    const Outcome outcome = Work(60s);
    EXPECT_GT(outcome.mib_per_second, 0.85 * cap) << cap;
    EXPECT_LT(outcome.stalled_share, 0.005) << cap;
  }
}

TEST_F(DiskLimitTest, StallsThatItDidNotCauseLeaveMostOfTheCap) {
  cap_mib_ = 64;
  HaveAccidents(8ms, 2s);
  EXPECT_GT(Work(300s).mib_per_second, 0.75 * cap_mib_);
}

TEST_F(DiskLimitTest, KeepsMovingHoweverOftenTheDiskStalls) {
  cap_mib_ = 64;
  Work(10s);
  HaveAccidents(30ms, 300ms);
  Work(300s);
  EXPECT_GT(Work(300s).mib_per_second, 0.1 * cap_mib_);
}

TEST_F(DiskLimitTest, DoesNotThrottleADiskOnWhichEveryTransferIsSlow) {
  latency_ = 10ms;
  Work(60s);
  EXPECT_GT(Work(60s).mib_per_second, 40);
}

TEST_F(DiskLimitTest, CountsAStallOnceHoweverManyThreadsMeetIt) {
  limit_.Suspect(now_, 64 * kMiB);
  now_ += 1s;
  limit_.Waited(now_, 20ms);
  const std::optional<double> once = limit_.rate();
  EXPECT_LT(once, 48 * kMiB);
  limit_.Waited(now_ + 1ms, 18ms);
  EXPECT_EQ(limit_.rate(), once);
}

TEST_F(DiskLimitTest, WorkThatDoesNotWaitLeavesABoundedDebt) {
  limit_.Suspect(now_, 64 * kMiB);
  for (int i = 0; i < 10'000; ++i) limit_.Charge(now_, 1 << 20);
  EXPECT_LT(limit_.Charge(now_, 1), now_ + 2s);
}

}  // namespace
}  // namespace underway
