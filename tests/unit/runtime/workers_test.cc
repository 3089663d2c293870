#include "runtime/workers.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace underway::runtime {
namespace {

// Tries it, so that a wrong MayLeaveIdleClass cannot switch these tests off.
bool IdleClassIsSafe() {
  if (getpriority(PRIO_PROCESS, 0) == PRIO_MAX - 1) return false;  // Workers cannot tell there.
  bool left = false;
  std::jthread([&left] {
    const sched_param none{};
    left = sched_setscheduler(0, SCHED_IDLE, &none) == 0 &&
           sched_setscheduler(0, SCHED_OTHER, &none) == 0;
  }).join();
  return left;
}

TEST(Workers, RunInTheIdleClassAndHandSomeWorkBack) {
  Scheduler scheduler;
  std::array<int, 3> classes{};
  int handed_back = 0;
  const auto work = [&](size_t number) {
    classes[number] = sched_getscheduler(0);
    RunInUsualClass([&] { handed_back += sched_getscheduler(0) == SCHED_OTHER ? 1 : 0; });
  };
  RunWorkers(scheduler, {}, 1, work);
  EXPECT_EQ(handed_back, 1);
  if (!scheduler.jobs_starved() && IdleClassIsSafe()) {
    EXPECT_EQ(classes[0], SCHED_IDLE);
  }

  scheduler.NoteJobsStarved();
  RunWorkers(scheduler, {}, classes.size(), work);
  EXPECT_EQ(classes, (std::array{SCHED_OTHER, SCHED_OTHER, SCHED_OTHER}));
  EXPECT_EQ(handed_back, 4);
}

TEST(Workers, GoBackToTheIdleClassWhenAShortageHasPassed) {
  if (!IdleClassIsSafe()) GTEST_SKIP() << "it needs CAP_SYS_NICE";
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
  RunWorkers(scheduler, {}, 1, work);
}

// On one core, which another thread keeps full. Exits with 1 if the worker is stuck in the idle
// class or its hunger is not noted, and with 2 once it is in the usual one.
void Starve(bool privileged) {
  constexpr uid_t kNobody = 65534;
  const rlimit none{};
  if (!privileged &&
      (setrlimit(RLIMIT_NICE, &none) != 0 || (getuid() == 0 && setuid(kNobody) != 0)))
    return;
  const bool starves = privileged && IdleClassIsSafe();
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  sched_setaffinity(0, sizeof core, &core);
  const std::jthread busy([](const std::stop_token& stop) {
    while (!stop.stop_requested()) continue;
  });
  Scheduler scheduler;
  const Deadline deadline = Clock::now() + std::chrono::minutes(1);
  RunWorkers(scheduler, {}, 1, [&](size_t /*number*/) {
    while (sched_getscheduler(0) == SCHED_IDLE || (starves && !scheduler.jobs_starved())) {
      if (!starves || Clock::now() > deadline) _exit(1);
    }
  });
  _exit(2);
}

TEST(WorkersDeathTest, StarvedOnesLeaveTheIdleClassOrHaveNeverEnteredIt) {
  EXPECT_EXIT(Starve(/*privileged=*/true), testing::ExitedWithCode(2), "");
  EXPECT_EXIT(Starve(/*privileged=*/false), testing::ExitedWithCode(2), "");
}

}  // namespace
}  // namespace underway::runtime
