#include "runtime/task.h"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

// Returns the share of a core that the thread got.
double Spin(Seconds work) {
  const Clock::time_point began = Clock::now();
  const Seconds end = ProcessorTime(CLOCK_THREAD_CPUTIME_ID) + work;
  while (ProcessorTime(CLOCK_THREAD_CPUTIME_ID) < end) Yield();
  return work / (Clock::now() - began);
}

TEST(Task, TheOutermostCountsExceptWhileSuspended) {
  Scheduler scheduler;
  {
    const Task outer(scheduler, Priority::kJob);
    {
      const Task inner(scheduler, Priority::kUpkeep);
      EXPECT_EQ(Task::Current(), &outer);
      const Task::Suspension suspension;
      EXPECT_EQ(Task::Current(), nullptr);
    }
    EXPECT_EQ(Task::Current(), &outer);
  }
  EXPECT_EQ(Task::Current(), nullptr);
}

TEST(Task, SleepsToStayWithinItsRate) {
  Scheduler scheduler([] { return Machine{.quota = 0.1}; });
  const Task task(scheduler, Priority::kJob);
  EXPECT_LT(Spin(20ms), 0.11);
}

TEST(Task, AccountsForAllOfItsTime) {
  Scheduler scheduler([] { return Machine{.quota = 0.1}; });
  Account account;
  const Usage before = AccountOf(Priority::kJob).Read();
  const Clock::time_point began = Clock::now();
  {
    Task task(scheduler, Priority::kJob, {.account = &account});
    Spin(20ms);
    task.Transfer(kWrite, {1000, 1}, [] { std::this_thread::sleep_for(30ms); });
    std::this_thread::sleep_for(40ms);
  }
  const Seconds whole = Clock::now() - began;
  const Usage usage = account.Read();
  EXPECT_GE(usage[Activity::kComputing], 19ms);
  EXPECT_GE(usage[Activity::kHeldForCores] + usage[Activity::kWaitingForCore], 100ms);
  EXPECT_GE(usage[Activity::kOnDisk], 25ms);
  EXPECT_GE(usage[Activity::kOnDisk] + usage[Activity::kOther], 60ms);
  EXPECT_LE(std::reduce(usage.time.begin(), usage.time.end()), whole);
  EXPECT_EQ(usage.bytes, (std::array<uint64_t, 2>{0, 1000}));
  EXPECT_EQ((AccountOf(Priority::kJob).Read() - before).bytes, usage.bytes);
}

// At this quota it would otherwise take a day.
TEST(Task, CancelledWorkDoesNotSleep) {
  Scheduler scheduler([] { return Machine{.quota = 1e-8}; });
  const Task task(scheduler, Priority::kJob, {.cancelled = [] { return true; }});
  EXPECT_GT(Spin(1ms), 1e-5);
}

// At this cap the first transfer would otherwise take a day, and the second no time.
TEST(Task, OverdueWorkDoesNotWaitForTheDiskButLeavesItsDebt) {
  Scheduler scheduler([] { return Machine{.disk = {DiskCap(), DiskCap{.bytes = 1e6}}}; },
                      [waits = Waits()]() mutable {
                        ++waits.log_syncs.counts[0];
                        return waits;
                      });
  while (scheduler.disk_rate(kWrite) == kUnlimited) {  // Until it has seen requests use the disk.
    const Task task(scheduler, Priority::kJob);
  }
  for (const double bytes : {86'400e6, 1.0}) {
    const Deadline overdue = Clock::now() + 20ms;
    Task(scheduler, Priority::kJob, {.overdue = overdue}).Transfer(kWrite, {bytes, 1}, [] {});
    EXPECT_GE(Clock::now(), overdue);
  }
}

}  // namespace
}  // namespace underway::runtime
