#include "runtime/head_start.h"

#include <gtest/gtest.h>

#include "runtime/scheduler.h"

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Clock::time_point kStart{1h};

TEST(HeadStartTest, EndsThoughItsJobGoesOn) {
  HeadStart head_start;
  head_start.Begin(kStart);
  head_start.Begin(kStart + 7s);
  EXPECT_TRUE(head_start.Lasts(kStart + 7s));
  EXPECT_FALSE(head_start.Lasts(kStart + 8s));
}

TEST(HeadStartTest, EndsWithItsLastJob) {
  HeadStart head_start;
  head_start.Begin(kStart);
  head_start.Begin(kStart);
  head_start.End(kStart + 1s);
  EXPECT_TRUE(head_start.Lasts(kStart + 1s));
  head_start.End(kStart + 2s);
  EXPECT_FALSE(head_start.Lasts(kStart + 2s));
}

TEST(HeadStartTest, ASeriesOfJobsLeavesUpkeepMostOfTheTime) {
  HeadStart head_start;
  int given = 0;
  for (Clock::time_point now = kStart; now < kStart + 90s; now += 1s) {
    head_start.Begin(now);
    given += head_start.Lasts(now) ? 1 : 0;
    head_start.End(now + 1s);
  }
  EXPECT_EQ(given, 30);
}

TEST(HeadStartTest, AFlushThatIsBehindDoesNotWaitForIt) {
  Scheduler scheduler;
  std::shared_ptr<void> head_start = scheduler.GiveHeadStart();
  scheduler.SetCompactionBacklog(0.5);
  EXPECT_FALSE(scheduler.hurried(Priority::kFlush));
  scheduler.SetFlushBacklog(0.5, false);
  EXPECT_TRUE(scheduler.hurried(Priority::kFlush));
  EXPECT_FALSE(scheduler.hurried(Priority::kUpkeep));
  head_start.reset();
  EXPECT_TRUE(scheduler.hurried(Priority::kUpkeep));
  EXPECT_FALSE(scheduler.hurried(Priority::kJob));
}

}  // namespace
}  // namespace underway::runtime
