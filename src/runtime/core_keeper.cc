#include "runtime/core_keeper.h"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/check.h"
#include "runtime/idle_class.h"
#include "runtime/scheduler.h"

namespace underway::runtime {
namespace {

constexpr std::chrono::milliseconds kLookInterval{20};
constexpr std::chrono::milliseconds kBurst{1};  // A sleep that ends late can be made up.
// A thread that wants a core and gets less of one than this is starved where it is.
constexpr double kStarved = 0.05;

// Running, or waiting for a core. If that cannot be told, it may be.
bool IsRunnable(pid_t thread) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), status);
  const size_t name_end = status.rfind(')');
  return name_end == std::string::npos || status.compare(name_end, 3, ") R") == 0;
}

void Confine(pid_t thread, const cpu_set_t& cores) {
  cpu_set_t present{};
  if (sched_getaffinity(thread, sizeof present, &present) != 0) return;
  if (!CPU_EQUAL(&present, &cores)) sched_setaffinity(thread, sizeof cores, &cores);
}

}  // namespace

cpu_set_t PartOfCores(const cpu_set_t& all, size_t number, size_t threads) {
  const size_t parts = std::clamp<size_t>(CPU_COUNT(&all), 1, threads);
  cpu_set_t part{};
  for (size_t core = 0, rank = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &all) && rank++ % parts == number % parts) CPU_SET(core, &part);
  }
  return part;
}

CoreKeeper::CoreKeeper(Scheduler& scheduler)
    : scheduler_(scheduler),
      queue_(scheduler.machine()),
      used_(ProcessorTime(CLOCK_PROCESS_CPUTIME_ID)) {
  SetCeiling(scheduler.machine());
}

CoreKeeper::~CoreKeeper() {
  if (timer_) timer_->Stop();
}

void CoreKeeper::SetCeiling(const Machine& machine) {
  cores_ = machine.cores;
  quota_ = machine.quota;
}

void CoreKeeper::Add(BackgroundThread& thread) {
  const std::lock_guard lock(mutex_);
  if (!look_is_due_) {
    Look();
    LookLater();
  }
  threads_.insert(
      std::ranges::upper_bound(threads_, thread.priority_, {}, &BackgroundThread::priority_),
      &thread);
}

void CoreKeeper::Remove(BackgroundThread& thread) {
  const std::lock_guard lock(mutex_);
  left_behind_[thread.priority_] += ProcessorTime(thread.clock_) - thread.seen_;
  std::erase(threads_, &thread);
}

void CoreKeeper::LookLater() {
  look_is_due_ = true;
  if (!timer_) timer_.emplace(scheduler_);
  timer_->After(kLookInterval, [this] {
    const std::lock_guard lock(mutex_);
    look_is_due_ = false;
    if (threads_.empty()) return;  // As when the scheduler ends.
    Look();
    LookLater();
  });
}

void CoreKeeper::Look() {
  const Clock::time_point now = Clock::now();
  const Seconds elapsed = std::max(now - std::exchange(looked_at_, now), Clock::duration(1));
  ByPriority<CoreDemand> demands;
  for (const Priority priority : kPriorities) {
    demands[priority].used = std::exchange(left_behind_[priority], {}) / elapsed;
    demands[priority].wanted = demands[priority].used;
  }
  bool starved = false;
  for (BackgroundThread* thread : threads_) {
    const Seconds before = std::exchange(thread->seen_, ProcessorTime(thread->clock_));
    const double used = (thread->seen_ - before) / elapsed;
    const bool held = now < thread->held_until_.load();
    const bool runnable = !held && IsRunnable(thread->id_);
    demands[thread->priority_].used += used;
    demands[thread->priority_].wanted += held || runnable ? 1 : 0;
    starved = starved || (thread->idles_ && runnable && used < kStarved);
  }
  const Seconds before = std::exchange(used_, ProcessorTime(CLOCK_PROCESS_CPUTIME_ID));
  queue_.SetCeiling({.cores = cores_, .quota = quota_});
  queue_.SetBacklogs(scheduler_.backlogs());
  queue_.Observe(elapsed, (used_ - before) / elapsed, demands);

  for (const Priority priority : kPriorities) {
    const CoreGrant grant = queue_.GrantOf(priority);
    Group& group = groups_[priority];
    group.rate = grant.rate;
    group.idle_rate = grant.may_idle ? grant.idle_rate : grant.rate;
    group.may_idle = grant.may_idle;
    group.overdue = grant.overdue;
    if (grant.may_idle) continue;
    // A starved thread could not do this for itself.
    for (const BackgroundThread* thread : threads_) {
      if (thread->priority_ == priority && thread->idles_) SetUsualClass(thread->id_);
    }
    ++group.lifts;
  }
  // It may hold a lock, or the last piece of a round. So all move on by one, and take turns there.
  if (starved) ++rotation_;
  Spread();
}

void CoreKeeper::Spread() {
  const auto idles = [this](const BackgroundThread* thread) {
    return thread->idles_ && groups_[thread->priority_].may_idle;
  };
  const auto count = static_cast<size_t>(std::ranges::count_if(threads_, idles));
  const cpu_set_t all = AllowedCores();
  size_t number = rotation_;
  for (const BackgroundThread* thread : threads_) {
    if (thread->idles_)
      Confine(thread->id_, idles(thread) ? PartOfCores(all, number++, count) : all);
  }
}

BackgroundThread::BackgroundThread(CoreKeeper& keeper, Priority priority)
    : keeper_(keeper),
      priority_(priority),
      group_(keeper.groups_[priority]),
      id_(gettid()),
      charged_(ProcessorTime(CLOCK_THREAD_CPUTIME_ID)),
      seen_(charged_) {
  pthread_getcpuclockid(pthread_self(), &clock_);
  keeper_.Add(*this);
}

BackgroundThread::~BackgroundThread() {
  EndIdling();
  keeper_.Remove(*this);
}

void BackgroundThread::BeginIdling() {
  CHECK(!lifts_);
  {
    const std::lock_guard lock(keeper_.mutex_);
    if (!keeper_.may_idle_) keeper_.may_idle_ = MayUseIdleClass();
    if (!*keeper_.may_idle_) return;
    idles_ = true;
  }
  lifts_ = group_.lifts - 1;  // If it may not enter now, it does after a later slice.
  if (in_idle_class()) EnterIdleClass();
}

void BackgroundThread::EndIdling() {
  if (!std::exchange(lifts_, std::nullopt)) return;
  SetUsualClass(id_);
  {
    const std::lock_guard lock(keeper_.mutex_);
    idles_ = false;
  }
  Confine(id_, AllowedCores());
}

Deadline BackgroundThread::EndSlice(Clock::time_point now) {
  // It goes back by itself, so that no other thread can put it there while it holds the lock.
  const uint64_t lifts = group_.lifts;
  if (in_idle_class() && std::exchange(*lifts_, lifts) != lifts) EnterIdleClass();

  const Seconds before = std::exchange(charged_, ProcessorTime(CLOCK_THREAD_CPUTIME_ID));
  const double rate = in_idle_class() ? group_.idle_rate : group_.rate;
  const auto cost = std::chrono::duration_cast<Clock::duration>((charged_ - before) / rate);
  Deadline paid = group_.paid_until;
  Deadline until;
  do {
    until = std::max(paid, now - kBurst) + cost;
  } while (!group_.paid_until.compare_exchange_weak(paid, until));
  held_until_ = until;
  return until;
}

}  // namespace underway::runtime
