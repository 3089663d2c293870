#include "mirror/pause.h"

#include "base/pool.h"
#include "mirror/cutover.h"
#include "mirror/holds.h"
#include "mirror/login.h"
#include "mirror/roots_requests.h"

namespace underway::mirror {
namespace {

using namespace std::chrono_literals;

constexpr auto kTargetCheckInterval = 2s;
constexpr auto kRetryPause = 100ms;
constexpr auto kTwoLooks = 750ms;  // One look cannot tell a long write from a short one.

// On a thread of its own, since `run` may be waiting for the target.
void LiftAtLimit(const std::stop_token& stop, const Set& source, const std::string& name,
                 std::chrono::milliseconds limit) {
  for (Link link(source, stop); Sleep(stop, limit); limit = kRetryPause) {
    try {
      LiftIfUnsealed(link, name);
      return;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): `run` reports the source's trouble.
    }
  }
}

}  // namespace

void Pause::Follow(const Control& control) {
  if (control.stage == Stage::kStopping && control.pauses == number_) return;
  if (number_ != 0 || (control.stage != Stage::kStopping && control.may_block_source()))
    ReleaseSource(source_, target_, control.id);
  limit_ = {};
  number_ = 0;
  time_ = 0;
  if (control.stage == Stage::kStopping || Clock::now() < check_at_) return;
  if (control.guarded() && !target_.set().is_underway) holds::Renew(target_);
  CheckGuard(target_, control);
  check_at_ = Clock::now() + kTargetCheckInterval;
}

Pause::Refusal Pause::Prepare(const Control& control) {
  return WhyNoPause(source_, target_, control, rivals_);
}

// Whoever ends a pause changes the record first, and then lifts what blocks there are. So either
// the record shows that here, or the reservation is lifted and the block fails, however late it is.
Pause::Refusal Pause::Block(const Control& control, Members& members, LongWrites& long_writes) {
  WriteBlock block = control.SourceBlock(kPausing);
  block.limit_ms = control.longest_pause_ms;
  if (number_ == 0) {
    SetBlock(source_, Reservation(block.name), kNoBlock);
    number_ = control.pauses;
    const std::chrono::milliseconds longest(control.longest_pause_ms);
    deadline_ = Clock::now() + longest;
    limit_ = std::jthread(LiftAtLimit, source_.set(), block.name, longest);
  }
  const Control now = Reload(target_, control.id);
  if (now.stage != Stage::kStopping || now.pauses != number_) return "it was called off";
  const Deadline halfway = deadline_ - std::chrono::milliseconds(control.longest_pause_ms / 2);
  if (LogsInToMongoDb(source_)) {
    BlockLogin(source_);
    if (Refusal why = AwaitRootsRequests(source_, members,
                                         control.consents.contains(kUncheckedMembers), halfway))
      return why;
  }
  // The source has taken writes all this while, and either process may have been held up.
  if (long_writes.IsOutdated(source_)) {
    const Deadline end = std::max(halfway, Clock::now() + kTwoLooks);
    for (; long_writes.AreRunning(source_, members); std::this_thread::sleep_for(kRetryPause)) {
      if (Clock::now() >= end)
        return "a build or a long write began in the source just then. Repeat this";
    }
  }
  if (overdue()) return std::string(kPauseTooLong);
  const std::optional<uint64_t> time = SetBlock(source_, block, kReserved);
  if (!time) return WhyLifted();
  blocked_at_ = *time;
  const std::optional<Obstacle> rival = rivals_.Find(source_, control);
  return rival ? Refusal(rival->problem) : std::nullopt;
}

Pause::Refusal Pause::Seal(const Control& control) {
  CheckGuard(target_, control);
  if (const auto obstacle = CheckTargetsBlocks(target_, control, ListBlocks(target_)))
    return obstacle->problem;
  WriteBlock sealed = control.SourceBlock(kSealed);
  if (!control.scope.where.empty()) sealed.moved_to = target_.set().name;
  return SetBlock(source_, sealed, kPausing) ? std::nullopt : WhyLifted();
}

// A build may have committed since the block.
void Pause::NoteStopped() {
  time_ = source_.set().is_underway ? source_.CommittedTime() : blocked_at_;
}

Pause::Refusal Pause::WhyLifted() const {
  return std::string(overdue() ? kPauseTooLong : "the source's write block was lifted meanwhile");
}

}  // namespace underway::mirror
