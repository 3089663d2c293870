#include "job/pacer.h"

#include <gtest/gtest.h>

#include <functional>
#include <future>

#include "job/shifts.h"

namespace underway::job {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kNormalMicros = 5000;
constexpr int64_t kPerTick = 1000;

// A member with eight workers, in simulated time.
class PacerTest : public testing::Test {
 protected:
  // The share of requests that are ten times slower than normal, given the cores that a job uses.
  using Harm = std::function<double(double)>;
  struct Outcome {
    double cores = 0;
    double slow_share = 0;
  };

  void Serve(int64_t micros, int64_t requests) {
    now_.latencies[kind_].counts[metrics::Distribution::BucketOf(micros)] += requests;
  }

  void Idle(int seconds) {
    for (int i = 0; i < seconds; ++i) {
      now_.time += 1s;
      Serve(kNormalMicros, 10 * kPerTick);
      pacer_.ObserveIdle(now_);
    }
  }

  // Returns the averages.
  Outcome Work(int seconds, const Harm& harm) {
    Outcome outcome;
    const int ticks = 10 * seconds;
    for (int i = 0; i < ticks; ++i) {
      const double cores = std::min(pacer_.allowance(), 8.0);
      const double share = std::clamp(harm(cores), 0.0, 1.0);
      const auto slow = static_cast<int64_t>(share * kPerTick);
      now_.time += 100ms;
      Serve(10 * kNormalMicros, slow);
      Serve(kNormalMicros, kPerTick - slow);
      pacer_.usage().worked_nanos += static_cast<int64_t>(cores * 1e8);
      if (slow_disk_ && share > 0)
        pacer_.usage().stalled_nanos += static_cast<int64_t>(cores * 9e7);
      pacer_.usage().held_back = cores < 8;
      pacer_.ObserveBusy(now_, building_);
      outcome.cores += cores / ticks;
      outcome.slow_share += share / ticks;
    }
    return outcome;
  }

  static double None(double /*cores*/) { return 0; }
  static double All(double /*cores*/) { return 1; }

  Pacer pacer_{8};
  bool slow_disk_ = false;  // Whether the job too stalls while requests are slow.
  bool building_ = false;
  Foreground now_;
  Foreground::Kind kind_ = Foreground::kReads;
};

TEST_F(PacerTest, TakesEverythingAtOnceWhenThereAreNoRequests) {
  now_.time += 1s;
  pacer_.ObserveIdle(now_);
  EXPECT_EQ(pacer_.allowance(), Pacer::kUnlimited);
}

TEST_F(PacerTest, SoonTakesEverythingIfThatDoesNoHarm) {
  Idle(10);
  Work(1, None);
  EXPECT_GE(pacer_.allowance(), 8);
}

TEST_F(PacerTest, FindsWhatCanBeSparedOfCoresOrOfASlowDisk) {
  for (const auto kind :
       {Foreground::kReads, Foreground::kWrites, Foreground::kSyncs, Foreground::kWaits}) {
    for (const double spare : {3.0, 0.5, 0.05}) {
      kind_ = kind;
      slow_disk_ = spare < 1;
      Idle(40);
      const Harm harm = [&](double cores) { return (cores - spare) / spare / 4; };
      Work(5, harm);
      const Outcome outcome = Work(60, harm);
      EXPECT_LT(outcome.slow_share, 0.015) << kind << " " << spare;
      EXPECT_GT(outcome.cores, 0.8 * spare) << kind << " " << spare;
    }
  }
}

TEST_F(PacerTest, RecoversQuicklyFromASpellThatItDidNotCause) {
  Idle(10);
  Work(10, None);
  Work(1, All);
  EXPECT_EQ(pacer_.allowance(), 1);
  EXPECT_GT(Work(5, None).cores, 2);
}

TEST_F(PacerTest, LearnsANewNormalIfWorkingLessDoesNotHelpAndUnlearnsIt) {
  Idle(40);
  slow_disk_ = true;
  Work(60, All);
  EXPECT_GE(pacer_.allowance(), 8);
  Work(40, None);
  Work(5, All);
  EXPECT_LT(pacer_.allowance(), 1);
}

TEST_F(PacerTest, UsesASlowDiskThatRequestsAlsoSaturateNowAndThen) {
  Idle(40);
  slow_disk_ = true;
  int tick = 0;
  const Harm harm = [&](double cores) { return ++tick % 60 < 10 ? 1 : (cores - 0.2) * 2; };
  Work(30, harm);
  EXPECT_GT(Work(300, harm).cores, 0.06);
}

TEST_F(PacerTest, ABuildKeepsHalfTheCoresUnlessApplyLagsOrTheDiskIsSaturated) {
  Idle(10);
  building_ = true;
  Work(3, None);
  EXPECT_GE(pacer_.allowance(), 8);
  Work(60, All);
  EXPECT_EQ(pacer_.allowance(), 4);
  now_.apply_lag_micros = 500'000;
  Work(2, None);
  EXPECT_EQ(pacer_.allowance(), 1);
  now_.apply_lag_micros = 0;

  Idle(10);
  slow_disk_ = true;
  Work(1, All);
  EXPECT_LT(pacer_.allowance(), 0.1);
}

TEST_F(PacerTest, ABuildYieldsLikeAMigrationWhileMostRequestsQueue) {
  kind_ = Foreground::kWaits;
  Idle(10);
  building_ = true;
  Work(5, [](double /*cores*/) { return 0.3; });
  EXPECT_EQ(pacer_.allowance(), 4);
  Work(2, All);
  EXPECT_EQ(pacer_.allowance(), 1);
  Work(1, None);
  EXPECT_GE(pacer_.allowance(), 4);
}

TEST_F(PacerTest, StaysAtItsFloorWhileApplyLags) {
  Idle(10);
  now_.apply_lag_micros = 500'000;
  Work(60, None);
  EXPECT_EQ(pacer_.allowance(), 1);
  slow_disk_ = true;
  Work(10, All);
  EXPECT_EQ(pacer_.allowance(), Pacer::kLowestFloor);
  Work(20, None);
  EXPECT_EQ(pacer_.allowance(), 1);
}

TEST_F(PacerTest, LeavesADiskThatHasALimitToThatLimitAndKeepsTwoWorkers) {
  Idle(10);
  slow_disk_ = true;
  now_.disk_limited = true;
  Work(10, All);
  EXPECT_EQ(pacer_.allowance(), 2);
}

TEST_F(PacerTest, ProtectsTheDiskWhileThereAreRequestsDuringAJobAndJustAfter) {
  Idle(10);
  EXPECT_LT(pacer_.protect_disk_until(), now_.time);
  Work(1, None);
  EXPECT_GT(pacer_.protect_disk_until(), now_.time + 1s);

  now_.time += 5s;
  pacer_.ObserveBusy(now_, building_);
  EXPECT_LT(pacer_.protect_disk_until(), now_.time);

  Idle(30);
  EXPECT_GT(pacer_.protect_disk_until(), now_.time + 1s);
  Idle(60);
  EXPECT_LT(pacer_.protect_disk_until(), now_.time);
}

TEST_F(PacerTest, AWorkerWaitsForTheDiskUnlessInterruptedOrLongOverdue) {
  Throttle throttle;
  Shifts late(pacer_, throttle, 1, Clock::now() - 1min);
  Shifts::Worker(late, 0).SleepUntil(kNoDeadline);

  Shifts shifts(pacer_, throttle, 1);
  Shifts::Worker worker(shifts, 0);
  const Deadline until = Clock::now() + 20ms;
  worker.SleepUntil(until);
  EXPECT_GE(Clock::now(), until);
  throttle.Interrupt();
  worker.SleepUntil(kNoDeadline);
}

TEST_F(PacerTest, AWorkerBeyondTheAllowanceWaitsUntilAnotherLeaves) {
  Idle(1);
  ASSERT_LE(pacer_.allowance(), 1);
  const Throttle throttle;
  Shifts shifts(pacer_, throttle, 2);
  std::future<void> second;
  {
    Shifts::Worker first(shifts, 0);
    second = std::async(std::launch::async, [&] { Shifts::Worker(shifts, 1).Rest(); });
    first.Rest();
    EXPECT_EQ(second.wait_for(50ms), std::future_status::timeout);
  }
  second.get();
}

TEST_F(PacerTest, AWorkerBeyondTheAllowanceGoesOnOnceTheRoundIsOverdue) {
  Idle(1);
  ASSERT_LE(pacer_.allowance(), 1);
  const Throttle throttle;
  const Deadline overdue = Clock::now() + 50ms;
  Shifts shifts(pacer_, throttle, 2, overdue);
  Shifts::Worker(shifts, 1).Rest();  // The first never leaves.
  EXPECT_GE(Clock::now(), overdue);
}

TEST_F(PacerTest, AtTheFloorAWorkerRestsLongAndReadsLittleUnlessInterrupted) {
  Idle(10);
  slow_disk_ = true;
  Work(4, All);
  ASSERT_EQ(pacer_.allowance(), Pacer::kLowestFloor);
  Throttle throttle;
  Shifts shifts(pacer_, throttle, 2);
  {
    Shifts::Worker worker(shifts, 0);
    EXPECT_LE(BurstBytes(), 32 << 10);
    const Clock::time_point began = Clock::now();
    std::this_thread::sleep_for(1ms);
    worker.Rest();
    EXPECT_GT(Clock::now() - began, 50ms);
  }
  EXPECT_EQ(BurstBytes(), kMostBurstBytes);

  Shifts crowded(pacer_, throttle, 2);
  throttle.Interrupt();
  Shifts::Worker(crowded, 1).Rest();
}

}  // namespace
}  // namespace underway::job
