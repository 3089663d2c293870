#include "runtime/task.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <thread>
#include <utility>

#include "runtime/core_keeper.h"

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

constexpr auto kSlice = 200us;
// In the usual class, on cores that others keep full, a slice grows to this share of the wait that
// came before it.
constexpr double kSliceShare = 0.5;
constexpr auto kLongestSleep = 20ms;  // A cancellation is noticed this soon.
constexpr auto kCachedRead = 20us;    // A read that is quicker did not go to the disk.
constexpr auto kSettleInterval = 100ms;
constexpr double kBlockBytes = 512;

thread_local Task* current = nullptr;

rusage ThreadUsage() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage;
}

// The thread's total, or zero if the kernel does not say.
Clock::duration WaitedForCore() {
  struct File {
    ~File() {
      if (number >= 0) close(number);
    }
    int number = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
  };
  thread_local const File file;
  std::array<char, 64> text{};  // The nanoseconds on a core, a space, and those waiting for one.
  if (pread(file.number, text.data(), text.size() - 1, 0) <= 0) return {};
  int64_t total = 0;
  std::from_chars(std::find(text.begin(), text.end() - 1, ' ') + 1, text.end(), total);
  return std::chrono::nanoseconds(total);
}

}  // namespace

Task::Task(Scheduler& scheduler, Priority priority, Options options)
    : scheduler_(scheduler), priority_(priority), options_(std::move(options)) {
  if (current != nullptr) return;
  current = this;
  blocks_read_ = ThreadUsage().ru_inblock;
  core_wait_ = WaitedForCore();
  settled_ = {Clock::now(), ProcessorTime(CLOCK_THREAD_CPUTIME_ID), core_wait_};
  scheduler_.KeepObserving(settled_.at);
  thread_ = std::make_unique<BackgroundThread>(*scheduler_.cores_, priority_);
  if (options_.idles) thread_->BeginIdling();
}

Task::~Task() {
  thread_.reset();
  if (current != this) return;
  current = nullptr;
  Settle(Clock::now());
}

Task* Task::Current() { return current; }

Task::Suspension::Suspension() : task_(std::exchange(current, nullptr)) {
  if (task_ != nullptr) task_->thread_->EndIdling();
}

Task::Suspension::~Suspension() {
  current = task_;
  if (task_ != nullptr && task_->options_.idles) task_->thread_->BeginIdling();
}

void Yield() {
  if (current == nullptr) return;
  const Clock::time_point now = Clock::now();
  if (now >= current->slice_ends_) current->EndSlice(now);
}

void Task::EndSlice(Clock::time_point now) {
  scheduler_.KeepObserving(now);
  const Deadline until = thread_->EndSlice(now);
  if (until > now) {
    SleepUntil(until, Activity::kHeldForCores);
  } else if (!thread_->overdue()) {
    // Even the idle class may be given a core that a request wants, and would keep it for
    // milliseconds. But on full cores an offer is always taken, so overdue work makes none.
    sched_yield();
  }
  const Clock::time_point back = Clock::now();
  const double share = thread_->in_idle_class() ? 0 : kSliceShare;
  const auto earned =
      std::chrono::duration_cast<Clock::duration>(share * (back - std::max(now, until)));
  slice_ends_ = back + std::max<Clock::duration>(kSlice, earned);
  if (back - settled_.at >= kSettleInterval) Settle(back);
}

uint64_t Task::Transfer(Direction direction, DiskUse written, const std::function<void()>& io) {
  const Clock::time_point began = Clock::now();
  io();
  const Clock::duration elapsed = Clock::now() - began;
  if (direction == kRead && elapsed < kCachedRead) return 0;
  const rusage usage = ThreadUsage();
  DiskUse use = written;
  if (direction == kRead) {
    const int64_t blocks = usage.ru_inblock - std::exchange(blocks_read_, usage.ru_inblock);
    use = {static_cast<double>(blocks) * kBlockBytes, blocks > 0 ? 1.0 : 0.0};
  }
  // On busy cores a thread waits far longer for one of them than for the disk.
  const bool slept = std::exchange(sleeps_, usage.ru_nvcsw) != usage.ru_nvcsw;
  Clock::duration waited{};
  if (slept) {
    const Clock::duration before = std::exchange(core_wait_, WaitedForCore());
    waited = elapsed - (core_wait_ - before);
    unsettled_[Activity::kOnDisk] += elapsed;
  }
  unsettled_.bytes[direction] += static_cast<uint64_t>(use.bytes);
  AwaitTurn(direction, scheduler_.ChargeDisk(priority_, direction, use, waited));
  if (current == this && began - settled_.at >= kSettleInterval) Settle(Clock::now());
  return static_cast<uint64_t>(use.bytes);
}

// Other work that joins the queue delays a turn, and a lifted limit brings it forward.
void Task::AwaitTurn(Direction direction, Scheduler::Turn turn) {
  const Activity reason = turn.for_syncs       ? Activity::kHeldBySyncs
                          : direction == kRead ? Activity::kHeldByReadCap
                                               : Activity::kHeldByWriteCap;
  for (Deadline now = Clock::now(); now < std::min(turn.due, options_.overdue) && !cancelled();
       now = Clock::now()) {
    SleepUntil(std::min({turn.due, options_.overdue, now + kLongestSleep}), reason);
    turn.due = scheduler_.Due(direction, turn.ticket);
  }
}

void Task::SleepUntil(Deadline until, Activity reason) {
  for (Clock::time_point now = Clock::now(); now < until && !cancelled(); now = Clock::now()) {
    const auto length = std::min<Clock::duration>(until - now, kLongestSleep);
    std::this_thread::sleep_for(length);
    unsettled_[reason] += length;
  }
}

// The kernel knows for how long the thread ran and waited to run. Sleeps and transfers, which are
// timed with some of both, share the rest.
void Task::Settle(Clock::time_point now) {
  const Settled before =
      std::exchange(settled_, {now, ProcessorTime(CLOCK_THREAD_CPUTIME_ID), WaitedForCore()});
  Usage usage = std::exchange(unsettled_, {});
  usage[Activity::kComputing] = settled_.used - before.used;
  usage[Activity::kWaitingForCore] = settled_.core_wait - before.core_wait;
  usage[Activity::kOther] = Seconds::max();
  Seconds left = now - before.at;
  using enum Activity;
  for (const Activity activity : {kComputing, kWaitingForCore, kHeldForCores, kHeldByReadCap,
                                  kHeldByWriteCap, kHeldBySyncs, kOnDisk, kOther}) {
    left -= usage[activity] = std::min(usage[activity], left);
  }
  AccountOf(priority_).Add(usage);
  if (options_.account != nullptr) options_.account->Add(usage);
}

}  // namespace underway::runtime
