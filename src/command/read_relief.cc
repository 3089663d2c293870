#include "command/read_relief.h"

#include <algorithm>
#include <utility>

#include "command/service.h"
#include "command/sources.h"
#include "member/member.h"
#include "store/store.h"

namespace underway::command {
namespace {

constexpr std::chrono::seconds kLongWait{5};  // For a pool's thread.
// Then it tries again: its build may wait for a turn that only a serving member gets.
constexpr std::chrono::seconds kLongestAside{60};
// A driver still sends the reads that were waiting for a connection when it heard the news.
constexpr std::chrono::seconds kStragglers{3};

// A read at a given snapshot may find it on no other member.
bool AnyMemberWillDo(const Call& call) {
  const Request& request = call.request();
  return request.command != nullptr && request.command->kind == Kind::kRead &&
         request.read_preference == ReadPreference::kAnyMember && !request.in_transaction &&
         request.at_cluster_time == 0 && request.at_position == 0;
}

}  // namespace

void ReadRelief::Tick() {
  const Clock::time_point now = Clock::now();
  const bool waited = std::exchange(reads_waited_, false);
  if (!OthersCanDoBetter() || now >= aside_until_.value_or(kNoDeadline)) {
    aside_until_.reset();
    announced_at_.reset();
  } else if (aside_until_) {
    TurnReadsAway(now);
  } else if (ReadsWait(now)) {
    reads_waited_ = true;
    if (waited) aside_until_ = now + kLongestAside;
  }
  service_.member().replica().ReportSwamped(aside_until_.has_value());
}

// A majority had the index when it committed.
bool ReadRelief::OthersCanDoBetter() const {
  const auto snapshot = service_.member().store().Current();
  if (std::ranges::none_of(snapshot->unfinished(), FirstLacking)) return false;
  const replica::Status status = service_.member().replica().status();
  return status.leader != status.self &&
         std::ranges::any_of(status.members, [&](const replica::MemberStatus& member) {
           return member.id != status.self && member.state == replica::State::kSecondary;
         });
}

bool ReadRelief::ReadsWait(Clock::time_point now) const {
  bool wait = false;
  service_.ForEachCall([&](int32_t /*operation_id*/, Call& call) {
    wait |= AnyMemberWillDo(call) && call.QueuedSince() <= now - kLongWait;
  });
  return wait;
}

// Those who come back have a direct connection and no other member, so they are answered.
void ReadRelief::TurnReadsAway(Clock::time_point now) {
  if (service_.topology().Current()->advertised()) return;
  const Clock::time_point announced = announced_at_.value_or(now);
  announced_at_ = announced;
  service_.ForEachCall([&](int32_t /*operation_id*/, Call& call) {
    const bool straggles =
        call.started() < announced + kStragglers && call.QueuedSince() <= now - kLongWait;
    if (AnyMemberWillDo(call) && (call.started() < announced || straggles)) call.TurnAway();
  });
}

}  // namespace underway::command
