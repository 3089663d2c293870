#include "write/transactions/pinner.h"

#include "base/logging.h"
#include "effect/entry.h"
#include "write/services.h"

namespace underway::write {
namespace {

constexpr auto kLeastInterval = std::chrono::milliseconds(20);
// Within the ten seconds by which a pin outlasts what sessions are promised.
constexpr auto kRecentFor = std::chrono::seconds(8);
// Those of a minute then fit in apply::Pins::kMaxPins.
constexpr auto kReservedInterval = std::chrono::milliseconds(16);

}  // namespace

Pinner::Pinner(Services& services) : services_(services) {
  services.replica.OnNote([this](const MemberId&, std::string_view note) {
    if (note == effect::kPinRequest) OnRequest();
  });
}

void Pinner::Request() {
  const auto ask = [this] { services_.replica.SendToLeader(std::string(effect::kPinRequest)); };
  if (FirstRecent() != kMaxPosition) return ask();
  services_.replica.LeaderRead(
      [this, ask, asked = Clock::now()](const std::optional<Error>& error) {
        if (error) return;
        {
          const std::lock_guard lock(mutex_);
          if (asked >= recent_until_) {  // Otherwise another round has just answered.
            first_recent_ = services_.replica.applied() + 1;
            recent_until_ = asked + kRecentFor;
          }
        }
        services_.quick.Post(ask);
      });
}

Position Pinner::FirstRecent() {
  const std::lock_guard lock(mutex_);
  return Clock::now() < recent_until_ ? first_recent_ : kMaxPosition;
}

Clock::time_point Pinner::ReserveTime() {
  const std::lock_guard lock(mutex_);
  return reserved_ = std::max(Clock::now(), reserved_ + kReservedInterval);
}

void Pinner::OnRequest() {
  std::unique_lock lock(mutex_);
  if (std::exchange(due_, true)) return;
  const Clock::duration delay = logged_ + kLeastInterval - Clock::now();
  lock.unlock();
  services_.timer.After(delay, [this] { services_.quick.Post([this] { Log(); }); });
}

void Pinner::Log() {
  {
    const std::lock_guard lock(mutex_);
    due_ = false;
    logged_ = Clock::now();
  }
  try {
    services_.sequencer.Log(services_.replica.WritableTerm(),
                            effect::Encode({.body = effect::Pin{.for_sessions = true}}));
  } catch (const Wait& wait) {
    LogInfo("a snapshot read waits: {}", wait.reason);
  } catch (const Error& error) {
    LogInfo("a snapshot read waits: {}", error.what());
  }
}

}  // namespace underway::write
