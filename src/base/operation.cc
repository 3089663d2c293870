#include "base/operation.h"

#include <sched.h>

#include <future>

#include "base/error.h"
#include "base/memory_account.h"

namespace underway {
namespace {

constexpr int64_t kRefillsBeforeYielding = 16;
constexpr int64_t kTicksPerYield = 64;
constexpr std::chrono::microseconds kLeastSlice{100};
constexpr std::chrono::milliseconds kTimePoll{10};

// A woken thread may wait out the running one's time slice, which is milliseconds. On cores that
// others keep full, a long request keeps a sixth of the time.
void YieldToShortRequests() {
  thread_local Clock::time_point due;
  const Clock::time_point now = Clock::now();
  if (now < due) return;
  sched_yield();
  const Clock::time_point back = Clock::now();
  due = back + std::max<Clock::duration>(kLeastSlice, (back - now) / 5);
}

}  // namespace

void Operation::Check() const {
  if (killed()) Fail(Code::kInterrupted, "operation was interrupted");
  if (deadline_ != kNoDeadline && Clock::now() > deadline_) {
    Fail(Code::kMaxTimeMSExpired, "operation exceeded time limit");
  }
}

const std::shared_ptr<MemoryAccount>& Operation::memory() {
  if (!memory_) memory_ = std::make_shared<MemoryAccount>(refusable_);
  return memory_;
}

const SetTime& Operation::Time() {
  if (time_) return *time_;
  const SetClock* const clock = CurrentSetClock();
  if (clock == nullptr) return time_.emplace(SetTime::Own(LocalTime::Now()));
  if (is_inline()) throw NeedsTime{};
  const auto promise = std::make_shared<std::promise<std::optional<SetTime>>>();
  std::future<std::optional<SetTime>> answer = promise->get_future();
  clock->ask([promise](std::optional<SetTime> time) { promise->set_value(time); });
  while (answer.wait_for(kTimePoll) != std::future_status::ready) Check();
  time_ = answer.get();
  if (!time_) throw NoTimeError();
  return *time_;
}

void Operation::Refill() {
  if (is_inline()) throw TooLongForInline{};
  Check();
  const bool yields = ++refills_ > kRefillsBeforeYielding;
  ticks_left_ = yields ? kTicksPerYield : kInlineTicks;
  if (Gate* const gate = Gate::Current()) gate->Pass(*this);
  if (yields) YieldToShortRequests();
}

}  // namespace underway
