#include "base/background.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <latch>
#include <thread>

#include "base/types.h"

namespace underway {
namespace {

using namespace std::chrono_literals;

// Spins until the calling thread is in that class.
bool Reaches(int policy) {
  const Deadline deadline = Clock::now() + 60s;
  while (sched_getscheduler(0) != policy && Clock::now() < deadline) continue;
  return Clock::now() < deadline;
}

TEST(Background, LastsAsLongAsTheOutermost) {
  {
    const Background outer(Background::kJob);
    {
      const Background inner(Background::kUpkeep);
    }
    EXPECT_TRUE(Reaches(Background::Available() ? SCHED_IDLE : SCHED_OTHER));
  }
  EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
}

TEST(Background, AThreadThatGetsNoCoreIsRelieved) {
  if (!Background::Available()) GTEST_SKIP() << "this process may not leave the idle class";
  std::jthread([] {
    cpu_set_t core{};
    CPU_SET(sched_getcpu(), &core);
    ASSERT_EQ(sched_setaffinity(0, sizeof core, &core), 0);
    std::latch idle(1);
    const std::jthread hog([&](const std::stop_token& stop) {
      idle.wait();
      while (!stop.stop_requested()) continue;
    });
    const Background background(Background::kJob);
    EXPECT_TRUE(Reaches(SCHED_IDLE));
    idle.count_down();
    EXPECT_TRUE(Reaches(SCHED_OTHER));
  }).join();
}

}  // namespace
}  // namespace underway
