#include "base/operation.h"

#include "base/courtesy.h"
#include "base/error.h"

namespace underway {
namespace {

constexpr int64_t kRefillsBeforeCourtesy = 16;
constexpr int64_t kTicksPerOffer = 64;

}  // namespace

void Operation::Check() const {
  if (killed()) Fail(Code::kInterrupted, "operation was interrupted");
  if (deadline_ != kNoDeadline && Clock::now() > deadline_) {
    Fail(Code::kMaxTimeMSExpired, "operation exceeded time limit");
  }
}

void Operation::Refill() {
  RequirePool();
  Check();
  const bool courteous = ++refills_ > kRefillsBeforeCourtesy;
  ticks_left_ = courteous ? kTicksPerOffer : kInlineTicks;
  if (courteous) OfferCore();
}

}  // namespace underway
