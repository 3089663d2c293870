#include "runtime/workers.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>
#include <thread>

#include "runtime/core_keeper.h"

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

bool WorkUntil(int wanted_class) {
  for (const Deadline end = Clock::now() + std::chrono::minutes(1); Clock::now() < end; Yield()) {
    if (sched_getscheduler(0) == wanted_class) return true;
  }
  return false;
}

TEST(Workers, RunInTheIdleClassButForSomeWork) {
  Scheduler scheduler;
  const int expected = IdleClassIsSafe() ? SCHED_IDLE : SCHED_OTHER;
  int usual = -1;
  RunWorkers(scheduler, {}, 1, [&](size_t /*number*/) {
    RunInUsualClass([&] { usual = sched_getscheduler(0); });
    EXPECT_TRUE(WorkUntil(expected));
  });
  EXPECT_EQ(usual, SCHED_OTHER);
}

cpu_set_t OwnCores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

TEST(Workers, PartsOfCoresCoverAllAndOverlapOnlyIfTheyMust) {
  cpu_set_t all{};
  for (const int core : {1, 2, 3, 8, 9, 70}) CPU_SET(core, &all);
  for (size_t threads = 1; threads <= 8; ++threads) {
    for (size_t first = 0; first < 10; ++first) {
      cpu_set_t covered{};
      int given = 0;
      for (size_t i = 0; i < std::min<size_t>(threads, 6); ++i) {
        const cpu_set_t part = PartOfCores(all, first + i, threads);
        EXPECT_GT(CPU_COUNT(&part), 0);
        given += CPU_COUNT(&part);
        CPU_OR(&covered, &covered, &part);
      }
      EXPECT_TRUE(CPU_EQUAL(&covered, &all));
      EXPECT_EQ(given, 6);
    }
  }
}

TEST(Workers, DivideTheCoresAndGetThemBack) {
  const cpu_set_t all = OwnCores();
  const int cores = CPU_COUNT(&all);
  if (cores < 2 || !IdleClassIsSafe()) GTEST_SKIP() << "it needs two cores and the idle class";
  const auto await = [](int most, int least) {
    for (;; Yield()) {
      const cpu_set_t own = OwnCores();
      if (CPU_COUNT(&own) <= most && CPU_COUNT(&own) >= least) return;
    }
  };
  Scheduler scheduler;
  std::latch divided(2);
  RunWorkers(scheduler, {}, 2, [&](size_t number) {
    await((cores + 1) / 2, cores / 2);
    RunInUsualClass([&] {
      const cpu_set_t own = OwnCores();
      EXPECT_TRUE(CPU_EQUAL(&own, &all));
    });
    await((cores + 1) / 2, cores / 2);
    divided.arrive_and_wait();
    if (number == 0) await(cores, cores);  // The other has ended.
  });
}

// On one core, which another thread keeps full. Exits with 2 if the worker goes back and forth
// between the classes, or without the privilege stays in the usual one.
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
  std::atomic<pid_t> worker = 0;
  const std::jthread job([&] {
    RunWorkers(scheduler, {}, 1, [&](size_t /*number*/) {
      for (worker = gettid();;) Yield();
    });
  });
  const Deadline deadline = Clock::now() + std::chrono::minutes(1);
  for (const int wanted : {SCHED_OTHER, starves ? SCHED_IDLE : SCHED_OTHER, SCHED_OTHER}) {
    while (worker == 0) std::this_thread::yield();
    while (sched_getscheduler(worker) != wanted) {
      if (!starves || Clock::now() > deadline) _exit(1);
    }
  }
  _exit(2);
}

TEST(WorkersDeathTest, StarvedOnesLeaveTheIdleClassOrHaveNeverEnteredIt) {
  EXPECT_EXIT(Starve(/*privileged=*/true), testing::ExitedWithCode(2), "");
  EXPECT_EXIT(Starve(/*privileged=*/false), testing::ExitedWithCode(2), "");
}

}  // namespace
}  // namespace underway::runtime
