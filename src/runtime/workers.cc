#include "runtime/workers.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <fstream>
#include <map>
#include <thread>
#include <utility>
#include <vector>

#include "base/pool.h"

namespace underway::runtime {
namespace {

constexpr std::chrono::milliseconds kLookInterval{30};
constexpr int kLooksToStarve = 15;  // In a row.

bool SetClass(pid_t thread, int policy) {
  const sched_param none{};
  return sched_setscheduler(thread, policy, &none) == 0;
}

// The disk's idle class would follow the processor's, and is not served at all while a log is busy.
void KeepDiskClass() {
  // The values are from <linux/ioprio.h>, some versions of which are not valid C++.
  constexpr int kOneThread = 1;
  constexpr int kLowestBestEffort = 2 << 13 | 7;
  syscall(SYS_ioprio_set, kOneThread, 0, kLowestBestEffort);
}

// Running, or waiting for a core. If that cannot be told, it may be.
bool WantsCore(pid_t thread) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), status);
  const size_t name_end = status.rfind(')');
  return name_end == std::string::npos || status.compare(name_end, 3, ") R") == 0;
}

// The workers of one call. A worker may lose its core for long, so it holds the lock only before
// it enters the idle class and when its work is over.
class Group {
 public:
  explicit Group(size_t count) : unfinished_(count) {}

  void Join() {
    Worker worker;
    pthread_getcpuclockid(pthread_self(), &worker.clock);
    const std::lock_guard lock(mutex_);
    workers_[gettid()] = worker;
  }
  void Leave() {
    const std::lock_guard lock(mutex_);
    workers_.erase(gettid());
    if (--unfinished_ == 0) finished_.notify_one();
  }
  void Post(std::function<void()> action) {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(action));
  }

  // Runs what was posted. False once all have left.
  bool Wait() {
    std::unique_lock lock(mutex_);
    const bool over = finished_.wait_for(lock, kLookInterval, [this] { return unfinished_ == 0; });
    const std::vector<std::function<void()>> posted = std::exchange(posted_, {});
    lock.unlock();
    for (const auto& action : posted) action();
    return !over;
  }

  // Whether those that want a core have had less than the floor since the last call.
  bool Hungry() {
    const std::lock_guard lock(mutex_);
    Seconds shortfall{};
    for (auto& [thread, worker] : workers_) {
      const Seconds before = std::exchange(worker.used, ProcessorTime(worker.clock));
      shortfall += (WantsCore(thread) ? kJobFloor : 0) * kLookInterval - (worker.used - before);
    }
    return shortfall > Seconds::zero();
  }

  bool SetClasses(int policy) {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(workers_, [&](const auto& w) { return SetClass(w.first, policy); });
  }

 private:
  struct Worker {
    clockid_t clock{};
    Seconds used{};
  };

  std::mutex mutex_;
  std::condition_variable finished_;
  size_t unfinished_;
  std::map<pid_t, Worker> workers_;
  std::vector<std::function<void()>> posted_;
};

thread_local Group* own_group = nullptr;

}  // namespace

// The kernel asks for the same right as for taking back a step of niceness, which is safe to try.
bool MayLeaveIdleClass() {
  bool may = false;
  std::jthread([&may] {
    const int nice = getpriority(PRIO_PROCESS, 0);
    may = nice < PRIO_MAX - 1 && setpriority(PRIO_PROCESS, 0, nice + 1) == 0 &&
          setpriority(PRIO_PROCESS, 0, nice) == 0;
  }).join();
  return may;
}

void RunWorkers(Scheduler& scheduler, const Task::Options& options, size_t count,
                const std::function<void(size_t)>& work) {
  const bool may_idle = MayLeaveIdleClass();
  const bool starts_idle = may_idle && !scheduler.jobs_starved();
  Group group(count);
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (size_t number = 0; number < count; ++number) {
    threads.emplace_back([&, number] {
      NameThread("job-worker");
      own_group = &group;
      group.Join();
      const Task task(scheduler, Priority::kJob, options);
      KeepDiskClass();
      if (starts_idle) SetClass(0, SCHED_IDLE);
      work(number);
      SetClass(0, SCHED_OTHER);  // Nobody watches it end.
      group.Leave();
    });
  }
  bool idle = starts_idle;
  for (int hungry_looks = 0; group.Wait();) {
    if (may_idle && !idle && !scheduler.jobs_starved()) idle = group.SetClasses(SCHED_IDLE);
    hungry_looks = idle && group.Hungry() ? hungry_looks + 1 : 0;
    if (hungry_looks != kLooksToStarve) continue;
    idle = !group.SetClasses(SCHED_OTHER);
    scheduler.NoteJobsStarved();
  }
}

void RunInUsualClass(std::function<void()> action) {
  own_group != nullptr ? own_group->Post(std::move(action)) : action();
}

}  // namespace underway::runtime
