#include "write/pinner.h"

#include <limits>

#include "base/logging.h"
#include "base/set_version.h"
#include "effect/entry.h"
#include "write/context.h"

namespace underway::write {
namespace {

constexpr auto kLeastInterval = std::chrono::milliseconds(20);

}  // namespace

Pinner::Pinner(Context& context) : context_(context) {
  context.replica.OnNote([this](const MemberId&, std::string_view note) {
    if (note == effect::kPinRequest) OnRequest();
  });
}

void Pinner::Request() {
  if (!context_.replica.AllMembersRead(kSetVersion4)) {
    Fail(Code::kIllegalOperation, "snapshot reads need every member to run release 0.4.0 or later");
  }
  context_.replica.SendToLeader(std::string(effect::kPinRequest));
}

void Pinner::OnRequest() {
  std::unique_lock lock(mutex_);
  if (std::exchange(due_, true)) return;
  const Deadline when = logged_ + kLeastInterval;
  lock.unlock();
  const auto log = [this](const std::optional<Error>&) { context_.quick.Post([this] { Log(); }); };
  if (Clock::now() >= when) return log(std::nullopt);
  context_.replica.AwaitApplied(std::numeric_limits<Position>::max(), when, log);
}

void Pinner::Log() {
  {
    const std::lock_guard lock(mutex_);
    due_ = false;
    logged_ = Clock::now();
  }
  try {
    context_.sequencer.Log(context_.replica.WritableTerm(),
                           effect::Encode({WallMillis(), effect::Pin{.for_sessions = true}}));
  } catch (const Wait& wait) {
    LogInfo("a snapshot read waits: {}", wait.reason);
  } catch (const Error& error) {
    LogInfo("a snapshot read waits: {}", error.what());
  }
}

}  // namespace underway::write
