#include "base/set_time.h"

#include <atomic>

#include "base/error.h"
#include "base/operation.h"
#include "base/types.h"

namespace underway {
namespace {

std::atomic<const SetClock*> set_clock = nullptr;

}  // namespace

LocalTime LocalTime::Now() {
  return {WallMillis(), Clock::now().time_since_epoch() / std::chrono::milliseconds(1)};
}

Error NoTimeError() {
  return {
      Code::kExceededTimeLimit,
      "$$NOW and $currentDate need the clocks of a majority of the voters, which did not answer"};
}

const SetClock* CurrentSetClock() { return set_clock; }

void UseSetClock(const SetClock* clock) { set_clock = clock; }

int64_t SetMillis() {
  const SetClock* const clock = CurrentSetClock();
  return clock != nullptr ? clock->estimate() : WallMillis();
}

int64_t RequestMillis() {
  Operation* const operation = Operation::Current();
  return operation != nullptr ? operation->Time().Date() : SetMillis();
}

int64_t CurrentMillis() {
  Operation* const operation = Operation::Current();
  if (operation == nullptr) return SetMillis();
  const SetTime& time = operation->Time();  // Before the clocks are read, since it may wait.
  return time.DateAt(LocalTime::Now());
}

}  // namespace underway
