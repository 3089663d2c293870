#include "command/drivers/read_relief.h"

#include <algorithm>
#include <utility>

#include "command/handlers/sources.h"
#include "command/service.h"
#include "member/member.h"
#include "store/store.h"

namespace underway::command {
namespace {

constexpr std::chrono::seconds kLongWait{5};  // For a thread, or for turns.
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
    announcement_.End(now);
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
           return member.id != status.self && !member.placement.hidden &&
                  member.state == replica::State::kSecondary;
         });
}

bool ReadRelief::ReadsWait(Clock::time_point now) const {
  bool wait = false;
  service_.ForEachCall([&](int32_t /*operation_id*/, Call& call) {
    wait |= AnyMemberWillDo(call) && call.Waited(now) >= kLongWait;
  });
  return wait;
}

void ReadRelief::TurnReadsAway(Clock::time_point now) {
  if (service_.topology().Current()->advertised()) return;
  announcement_.Make(now);
  service_.ForEachCall([&](int32_t /*operation_id*/, Call& call) {
    const bool waits_long = call.Waited(now) >= kLongWait;
    if (AnyMemberWillDo(call) && announcement_.TurnsAway(call.started(), waits_long)) {
      call.TurnAway();
    }
  });
}

void ReadRelief::Announcement::End(Clock::time_point now) {
  if (std::exchange(at_, std::nullopt)) last_ended_ = now;
}

bool ReadRelief::Announcement::TurnsAway(Clock::time_point started, bool waits_long) const {
  return at_ && started >= last_ended_ && started < (waits_long ? *at_ + kStragglers : *at_);
}

}  // namespace underway::command
