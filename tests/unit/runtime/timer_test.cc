#include "runtime/timer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "runtime/scheduler.h"

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

TEST(Timer, RunsActionsWhenDueAndTheRestAtStop) {
  Scheduler scheduler;
  Timer timer(scheduler);
  std::vector<int> ran;
  std::promise<Clock::time_point> rang;
  const Clock::time_point began = Clock::now();
  timer.After(1h, [&] { ran.push_back(2); });
  timer.After(20ms, [&] {
    ran.push_back(1);
    rang.set_value(Clock::now());
  });
  EXPECT_GE(rang.get_future().get() - began, 20ms);
  timer.Stop();
  timer.After(1h, [&] { ran.push_back(3); });
  EXPECT_THAT(ran, testing::ElementsAre(1, 2, 3));
}

TEST(Periodic, ARunThatBlocksDelaysNoOtherAndIsToldToStop) {
  Scheduler scheduler;
  std::latch progress(4);
  int runs = 0;
  bool told = false;
  {
    const Periodic blocked(scheduler, "blocked", 1ms, [&](const std::stop_token& stop) {
      progress.count_down();
      told = !Sleep(stop, 1h);
    });
    const Periodic quick(scheduler, "quick", 1ms, [&](const std::stop_token&) {
      if (++runs <= 3) progress.count_down();
    });
    progress.wait();
  }
  EXPECT_TRUE(told);
}

}  // namespace
}  // namespace underway::runtime
