#include "base/operation.h"

#include "base/error.h"

namespace underway {

void Operation::Check() const {
  if (killed()) Fail(Code::kInterrupted, "operation was interrupted");
  if (deadline_ != kNoDeadline && Clock::now() > deadline_) {
    Fail(Code::kMaxTimeMSExpired, "operation exceeded time limit");
  }
}

void Operation::Refill() {
  RequirePool();
  Check();
  ticks_left_ = kInlineTicks;
}

}  // namespace underway
