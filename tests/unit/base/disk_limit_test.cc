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
      const double bytes = std::clamp(limit_->rate().value_or(1e9) / 200, kMiB / 32, kMiB / 2);
      now_ += std::chrono::duration_cast<Clock::duration>(Seconds(bytes / kMiB / able_mib_));
      const Clock::duration stall = Spend(bytes);
      const Clock::duration wait = latency_ + stall + Accident();
      now_ += wait;
      limit_->Waited(now_ - wait, now_);
      now_ = std::max(now_, limit_->Charge(now_, static_cast<uint64_t>(bytes)));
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

  std::optional<DiskLimit> limit_{std::in_place, /*hasty=*/true};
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
  EXPECT_FALSE(limit_->rate());
}

TEST_F(DiskLimitTest, LongAccidentsCostAFastDiskLittle) {
  const double unharmed = Work(5s).mib_per_second;
  HaveAccidents(80ms, 5s);
  EXPECT_GT(Work(120s).mib_per_second, 0.9 * unharmed);
}

TEST_F(DiskLimitTest, KeepsJustUnderACap) {
  for (const double cap : {2, 8, 64, 250}) {
    limit_.emplace(/*hasty=*/true);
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
    Work(60s);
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

TEST_F(DiskLimitTest, SpellsOfSlowTransfersLeaveMostOfTheCap) {
  cap_mib_ = 64;
  Work(30s);
  for (int spell = 0; spell < 20; ++spell) {
    HaveAccidents(7ms, 25ms);
    Work(500ms);
    HaveAccidents({}, 1h);
    EXPECT_GT(Work(2s).mib_per_second, 0.8 * cap_mib_);
  }
}

TEST_F(DiskLimitTest, RecoversThroughAccidentsOnceSomebodyElseHasFinishedWithTheDisk) {
  cap_mib_ = 64;
  Work(30s);
  cap_mib_ = 5;
  Work(3s);
  cap_mib_ = 64;
  HaveAccidents(8ms, 2s);
  Work(20s);
  EXPECT_GT(Work(30s).mib_per_second, 0.75 * cap_mib_);
}

TEST_F(DiskLimitTest, KeepsItsLimitWhileTheWorkIsJustUnderIt) {
  cap_mib_ = 64;
  Work(30s);
  able_mib_ = 50;
  Work(100s);
  able_mib_ = 500;
  EXPECT_LT(Work(10s).longest_stall, 40ms);
}

TEST_F(DiskLimitTest, DoesNotStarveWorkOnADiskThatRequestsOftenFill) {
  for (const auto calm : {300ms, 1000ms, 4000ms}) {
    limit_.emplace(/*hasty=*/true);
    const Clock::time_point began = now_;
    double mib = 0;
    const auto work = [&](double cap, Clock::duration length) {
      cap_mib_ = cap;
      const Clock::time_point from = now_;
      const double rate = Work(length).mib_per_second;
      mib += rate * Seconds(now_ - from).count();
    };
    while (now_ < began + 10min) {
      work(5, calm);
      work(0.4, 500ms);
    }
    EXPECT_GT(mib / Seconds(now_ - began).count(), 0.4 * 5 * calm / (calm + 1500ms))
        << calm.count();
  }
}

TEST_F(DiskLimitTest, ShortBurstsDoNotRaiseTheLimit) {
  cap_mib_ = 64;
  Work(60s);
  for (int burst = 0; burst < 2000; ++burst) {
    Work(50ms);
    now_ += 100ms;
  }
  EXPECT_LT(limit_->rate().value_or(1e9), 70 * kMiB);
}

TEST_F(DiskLimitTest, ANoisyDiskThatIsNotCappedKeepsItsSpeed) {
  for (const bool hasty : {false, true}) {
    for (const auto length : {6ms, 15ms, 60ms}) {
      for (const auto gap : {100ms, 200ms, 1000ms}) {
        limit_.emplace(hasty);
        HaveAccidents(length, gap);
        const double share = 1 - Seconds(length) / gap;
        EXPECT_GT(Work(120s).mib_per_second, 0.85 * 450 * share)
            << hasty << " " << length.count() << " " << gap.count();
      }
    }
  }
}

TEST_F(DiskLimitTest, DropsItsLimitOnceTheCapIsGoneHoweverNoisyTheDisk) {
  cap_mib_ = 16;
  Work(60s);
  cap_mib_ = 1e6;
  HaveAccidents(8ms, 300ms);
  Work(60s);
  EXPECT_GT(Work(60s).mib_per_second, 400);
}

TEST_F(DiskLimitTest, DoesNotThrottleADiskOnWhichEveryTransferIsSlow) {
  latency_ = 10ms;
  EXPECT_GT(Work(60s).mib_per_second, 40);
}

TEST_F(DiskLimitTest, OneThatIsNotHastyWaitsForTheBeatAndCountsEachStallOnce) {
  limit_.emplace(/*hasty=*/false);
  limit_->Charge(now_, 10 << 20);
  limit_->Waited(now_, now_ + 80ms);
  limit_->Waited(now_ + 2ms, now_ + 81ms);
  EXPECT_FALSE(limit_->rate());
  limit_->Charge(now_ + 90ms, 5 << 20);
  limit_->Waited(now_ + 100ms, now_ + 180ms);
  EXPECT_FALSE(limit_->rate());
  limit_->Charge(now_ + 190ms, 5 << 20);
  limit_->Waited(now_ + 200ms, now_ + 280ms);
  EXPECT_NEAR(limit_->rate().value_or(0), 44 * kMiB, kMiB);
}

TEST_F(DiskLimitTest, FollowsTheOtherDirectionAndBoundsTheDebtOfWorkThatDoesNotWait) {
  DiskLimit writes(/*hasty=*/false);
  writes.Follow(*limit_);
  EXPECT_FALSE(writes.rate());
  cap_mib_ = 64;
  Work(30s);
  writes.Follow(*limit_);
  EXPECT_NEAR(writes.rate().value_or(0), 56 * kMiB, 4 * kMiB);
  for (int i = 0; i < 500; ++i) writes.Charge(now_, 1 << 20);
  EXPECT_LT(writes.Charge(now_, 1), now_ + 2s);
  EXPECT_GT(writes.Charge(now_, 1), now_ + 500ms);
}

}  // namespace
}  // namespace underway
