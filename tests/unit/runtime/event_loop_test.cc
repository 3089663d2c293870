#include "runtime/event_loop.h"

#include <gtest/gtest.h>

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

TEST(EventLoopTest, ATaskOrAnAlarmEndsARest) {
  std::atomic<int> rung = 0;
  EventLoop loop;
  loop.Start("test");
  for (int i = 1; i <= 200; ++i) {
    loop.Post([&] {
      loop.RestUntil(Clock::now() + 24h);
      loop.SetAlarm(Clock::now() + 100us, [&] {
        loop.RestUntil(Clock::now() + 24h);
        ++rung;
      });
    });
    while (rung < i) std::this_thread::yield();
  }
  EXPECT_EQ(rung, 200);
}

}  // namespace
}  // namespace underway::runtime
