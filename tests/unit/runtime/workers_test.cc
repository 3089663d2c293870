#include "runtime/workers.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <thread>

namespace underway::runtime {
namespace {

TEST(Workers, RunInTheIdleClassAndHandSomeWorkBack) {
  Scheduler scheduler;
  std::array<int, 3> classes{};
  int handed_back = 0;
  const auto work = [&](size_t number) {
    classes[number] = sched_getscheduler(0);
    RunInUsualClass([&] { handed_back += sched_getscheduler(0) == SCHED_OTHER ? 1 : 0; });
  };
  RunWorkers(scheduler, {}, 1, work, [] {});
  EXPECT_EQ(handed_back, 1);
  if (!scheduler.jobs_starved()) {
    EXPECT_EQ(classes[0], SCHED_IDLE);
  }

  scheduler.NoteJobsStarved();
  RunWorkers(scheduler, {}, classes.size(), work, [] {});
  EXPECT_EQ(classes, (std::array{SCHED_OTHER, SCHED_OTHER, SCHED_OTHER}));
  EXPECT_EQ(handed_back, 4);
}

TEST(Workers, GoBackToTheIdleClassWhenAShortageHasPassed) {
  Scheduler scheduler;
  scheduler.NoteJobsStarved();
  const auto work = [&](size_t /*number*/) {
    const Deadline deadline = Clock::now() + std::chrono::minutes(1);
    while (sched_getscheduler(0) != SCHED_IDLE) {
      ASSERT_LT(Clock::now(), deadline);
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    EXPECT_FALSE(scheduler.jobs_starved());
  };
  RunWorkers(scheduler, {}, 1, work, [] {});
}

// On one core, which another thread keeps full. Exits with 1 if the worker left the idle class, and
// with 2 if it was told to wind up.
void Starve(bool privileged) {
  constexpr uid_t kNobody = 65534;
  const rlimit none{};
  if (!privileged &&
      (setrlimit(RLIMIT_NICE, &none) != 0 || (getuid() == 0 && setuid(kNobody) != 0)))
    return;
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  sched_setaffinity(0, sizeof core, &core);
  const std::jthread busy([](const std::stop_token& stop) {
    while (!stop.stop_requested()) continue;
  });
  Scheduler scheduler;
  std::atomic<bool> wound_up = false;
  const auto work = [&](size_t /*number*/) {
    while (!wound_up && sched_getscheduler(0) == SCHED_IDLE) continue;
    if (wound_up) std::this_thread::sleep_for(std::chrono::milliseconds(1100));  // Slow to end.
  };
  RunWorkers(scheduler, {}, 1, work, [&] { wound_up = true; });
  if (scheduler.jobs_starved()) _exit(wound_up ? 2 : 1);
}

TEST(WorkersDeathTest, StarvedOnesLeaveTheClassOrWindUp) {
  const auto either = [](int status) { return WIFEXITED(status) && WEXITSTATUS(status) > 0; };
  EXPECT_EXIT(Starve(/*privileged=*/true), either, "");
  EXPECT_EXIT(Starve(/*privileged=*/false), testing::ExitedWithCode(2), "");
}

}  // namespace
}  // namespace underway::runtime
