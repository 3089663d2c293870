#include "runtime/task.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

constexpr auto kSlice = 200us;
// On cores that others keep full, a slice grows to this share of the wait that came before it.
constexpr double kJobSliceShare = 0.1;
constexpr double kUpkeepSliceShare = 0.5;
constexpr auto kLongestSleep = 20ms;  // A cancellation is noticed this soon.
constexpr auto kCachedRead = 20us;    // A read that is quicker did not go to the disk.
constexpr uint64_t kBlockBytes = 512;

thread_local Task* current = nullptr;

rusage ThreadUsage() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage;
}

}  // namespace

Task::Task(Scheduler& scheduler, Priority priority, Options options)
    : scheduler_(scheduler), priority_(priority), options_(std::move(options)) {
  if (current != nullptr) return;
  current = this;
  used_ = ProcessorTime(CLOCK_THREAD_CPUTIME_ID);
  blocks_read_ = ThreadUsage().ru_inblock;
  scheduler_.ChargeCore(priority_, {});
}

Task::~Task() {
  if (current == this) current = nullptr;
}

Task* Task::Current() { return current; }

Task::Suspension::Suspension() : task_(std::exchange(current, nullptr)) {}
Task::Suspension::~Suspension() { current = task_; }

void Yield() {
  if (current == nullptr) return;
  const Clock::time_point now = Clock::now();
  if (now >= current->slice_ends_) current->EndSlice(now);
}

void Task::EndSlice(Clock::time_point now) {
  const Seconds before = std::exchange(used_, ProcessorTime(CLOCK_THREAD_CPUTIME_ID));
  const Deadline until = scheduler_.ChargeCore(priority_, used_ - before);
  if (until > now) {
    SleepUntil(until);
  } else {
    sched_yield();
  }
  const Clock::time_point back = Clock::now();
  const double share = priority_ == Priority::kJob ? kJobSliceShare : kUpkeepSliceShare;
  const auto earned =
      std::chrono::duration_cast<Clock::duration>(share * (back - std::max(now, until)));
  slice_ends_ = back + std::max<Clock::duration>(kSlice, earned);
}

uint64_t Task::Transfer(Direction direction, uint64_t written_bytes,
                        const std::function<void()>& io) {
  const Clock::time_point began = Clock::now();
  io();
  const Clock::duration elapsed = Clock::now() - began;
  if (direction == kRead && elapsed < kCachedRead) return 0;
  const rusage usage = ThreadUsage();
  const uint64_t bytes =
      direction == kRead
          ? (usage.ru_inblock - std::exchange(blocks_read_, usage.ru_inblock)) * kBlockBytes
          : written_bytes;
  // A thread that did not sleep waited for a core, not for the disk.
  const bool slept = std::exchange(sleeps_, usage.ru_nvcsw) != usage.ru_nvcsw;
  SleepUntil(scheduler_.ChargeDisk(priority_, direction, bytes, slept ? elapsed : 0s));
  return bytes;
}

void Task::SleepUntil(Deadline until) const {
  for (Clock::time_point now = Clock::now(); now < until; now = Clock::now()) {
    if (options_.cancelled && options_.cancelled()) return;
    std::this_thread::sleep_for(std::min<Clock::duration>(until - now, kLongestSleep));
  }
}

}  // namespace underway::runtime
