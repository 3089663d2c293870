#include "base/disk_wait.h"

#include <gtest/gtest.h>

#include <list>

namespace underway {
namespace {

using namespace std::chrono_literals;

TEST(DiskWait, AQueueThatMovesIsNoHang) {
  Clock::time_point now = Clock::now();
  for (std::list<DiskWait> queue(32); !queue.empty(); queue.pop_front()) {
    for (int look = 0; look < 4; ++look) ASSERT_LE(DiskWait::Longest(now += 50ms), 200ms);
  }
  EXPECT_EQ(DiskWait::Longest(now), 0s);
}

TEST(DiskWait, OtherReadsDoNotHideOneThatHangs) {
  Clock::time_point now = Clock::now();
  {
    const DiskWait hung;
    std::list<DiskWait> queue(10);
    for (int look = 0; look < 100; ++look) {
      DiskWait::Longest(now += 100ms);
      queue.pop_front();
      queue.emplace_back();
    }
    EXPECT_GE(DiskWait::Longest(now), 8s);
  }
  EXPECT_EQ(DiskWait::Longest(now), 0s);
}

}  // namespace
}  // namespace underway
