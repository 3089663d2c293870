// The cores' queue against a simulated kernel, under a simulated clock.
#include "runtime/core_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;
using enum Priority;

constexpr Seconds kLook = 20ms;

class CoreQueueTest : public testing::Test {
 protected:
  // Returns the cores that each priority got, once that has settled.
  ByPriority<double> Run() {
    constexpr int kLooks = 500;
    for (int look = 0; look < kLooks / 5; ++look) Look();
    ByPriority<double> got;
    for (int look = 0; look < kLooks; ++look) {
      const ByPriority<CoreDemand> demands = Look();
      for (const Priority each : kPriorities) got[each] += demands[each].used / kLooks;
    }
    return got;
  }

  // The usual class gets its rate. Threads of the idle class divide what is left equally, and each
  // can have only the gaps of one core.
  ByPriority<CoreDemand> Look() {
    ByPriority<CoreDemand> demands;
    ByPriority<bool> idle;
    double gaps = cores_ - requests_ - others_;
    double idle_threads = 0;
    for (const Priority each : kPriorities) {
      const CoreGrant grant = queue_.GrantOf(each);
      idle[each] = privileged_ && grant.may_idle;
      lifted_[each] = lifted_[each] || grant.overdue;
      demands[each] = {std::min(threads_[each], idle[each] ? grant.idle_rate : grant.rate),
                       threads_[each]};
      if (idle[each]) {
        idle_threads += threads_[each];
      } else {
        gaps -= demands[each].used;
      }
    }
    gaps = std::max(gaps, 0.0);
    const double gap = gaps / cores_;
    double all = requests_;
    for (const Priority each : {kUpkeep, kCopy, kFlush, kJob}) {
      double& used = demands[each].used;
      if (idle[each] && threads_[each] > 0) {
        used = std::min({used, threads_[each] * gap, gaps * threads_[each] / idle_threads});
        gaps -= used;
        idle_threads -= threads_[each];
      }
      all += used;
    }
    queue_.Observe(kLook, all, demands);
    return demands;
  }

  double Floor(Priority priority) const { return queue_.floor(priority); }

  double cores_ = 8;
  CoreQueue queue_{{.cores = 8}};
  bool privileged_ = true;
  double requests_ = 0;
  double others_ = 0;  // Programs.
  ByPriority<double> threads_;
  ByPriority<bool> lifted_;
};

TEST_F(CoreQueueTest, AJobGetsAllThatRequestsAndOtherProgramsLeave) {
  threads_[kJob] = 8;
  for (others_ = 0; others_ <= 2; others_ += 2) {
    for (requests_ = 0; requests_ <= 5; ++requests_) {
      EXPECT_NEAR(Run()[kJob], 8 - requests_ - others_, 0.01);
    }
  }
  EXPECT_FALSE(lifted_[kJob]);
}

TEST_F(CoreQueueTest, InTheUsualClassItLeavesRequestsSomeRoom) {
  privileged_ = false;
  threads_[kJob] = 8;
  EXPECT_NEAR(Run()[kJob], 8, 0.01);
  requests_ = 4;
  EXPECT_NEAR(Run()[kJob], 3.4, 0.01);
}

TEST_F(CoreQueueTest, UpkeepThatIsOnTimeGetsOnlyItsFloorBesideAJob) {
  requests_ = 4;
  threads_ = {{/*flush=*/1, /*job=*/8, /*copy=*/0, /*upkeep=*/4}};
  for (const bool privileged : {true, false}) {
    privileged_ = privileged;
    const ByPriority<double> got = Run();
    EXPECT_NEAR(got[kFlush], Floor(kFlush), 0.03);
    EXPECT_NEAR(got[kUpkeep], Floor(kUpkeep), 0.03);
    EXPECT_GT(got[kJob], 3.3);
  }
}

TEST_F(CoreQueueTest, UpkeepTakesWhatAJobHasNoThreadsFor) {
  requests_ = 4;
  threads_[kUpkeep] = 4;
  threads_[kJob] = 2;
  EXPECT_NEAR(Run()[kUpkeep], 2, 0.01);
}

TEST_F(CoreQueueTest, ALargerBacklogNeverGetsLess) {
  requests_ = 5;
  threads_[kJob] = 8;
  threads_[kUpkeep] = 4;
  for (const bool privileged : {true, false}) {
    privileged_ = privileged;
    double last = 0;
    for (int tenths = 0; tenths <= 10; ++tenths) {
      const Backlogs backlogs{.compactions = tenths / 10.0};
      queue_.SetBacklogs(backlogs);
      const ByPriority<double> got = Run();
      EXPECT_GT(got[kUpkeep], std::max(last, Floor(kUpkeep)) - 0.03) << tenths;
      EXPECT_GT(got[kJob], Floor(kJob) - 0.03) << tenths;
      last = got[kUpkeep];
    }
    EXPECT_GT(last, 2.6);
  }
}

// In the idle class it got a part of one core's gaps, and builds waited for it for half a minute.
TEST_F(CoreQueueTest, AFlushThatIsAwaitedOrLateGetsAWholeCore) {
  requests_ = 6.5;
  threads_ = {{/*flush=*/1, /*job=*/8, /*copy=*/0, /*upkeep=*/4}};
  for (const bool privileged : {true, false}) {
    privileged_ = privileged;
    for (const Backlogs backlogs : {Backlogs{.flush_is_awaited = true}, {.flushes = 0.5}}) {
      queue_.SetBacklogs(backlogs);
      EXPECT_NEAR(Run()[kFlush], 1, 0.01);
    }
  }
}

TEST_F(CoreQueueTest, AJobComesBeforeCompactionsUntilLevel0IsNearlyFull) {
  requests_ = 6;
  threads_[kJob] = 8;
  threads_[kUpkeep] = 6;
  queue_.SetBacklogs({.compactions = 0.6});
  EXPECT_GT(Run()[kJob], 1.65);
  queue_.SetBacklogs({.compactions = 0.9});
  EXPECT_NEAR(Run()[kUpkeep], 2, 0.01);
  threads_[kUpkeep] = 1;
  EXPECT_NEAR(Run()[kUpkeep], 1, 0.01);
}

TEST_F(CoreQueueTest, OnFullCoresEachGetsItsFloorAndNoMore) {
  threads_ = {{1, 8, 1, 4}};
  for (requests_ = 0; requests_ <= 8; requests_ += 8) {
    others_ = 8 - requests_;
    const ByPriority<double> got = Run();
    for (const Priority each : kPriorities) EXPECT_NEAR(got[each], Floor(each), 0.02);
  }
  requests_ = others_ = 0;
  EXPECT_GT(Run()[kJob], 7);
}

TEST_F(CoreQueueTest, ABriefShortageLiftsNothing) {
  threads_[kJob] = 8;
  for (int look = 0; look < 500; ++look) {
    others_ = look % 50 < 10 ? 8 : 4;
    Look();
  }
  EXPECT_FALSE(lifted_[kJob]);
}

TEST_F(CoreQueueTest, TheProcessStaysUnderItsQuota) {
  queue_.SetCeiling({.cores = 8, .quota = 2});
  requests_ = 1;
  threads_[kJob] = 2;
  const double got = Run()[kJob];
  EXPECT_LT(got, 0.9);
  EXPECT_GT(got, 0.6);
}

}  // namespace
}  // namespace underway::runtime
