#include "replica/lossy_force.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "raft/node_state.h"

namespace underway::replica {
namespace {

// A vote request may overtake the first gossip. But a survivor that does not list this one sends
// none.
constexpr uint64_t kMeetingTicks = std::chrono::seconds(3) / raft::kTickInterval;

// The positions of two sets do not compare, and only the operator knows which disk is the wrong
// one.
std::optional<Error> RefuseOtherSet(const Status& status, const std::vector<MemberId>& named,
                                    const MemberStatus& fresh) {
  for (const MemberStatus& member : status.members) {
    if (!member.reachable || !raft::Contains(named, member.id) || fresh.data_set_id == 0 ||
        member.data_set_id == 0 || member.data_set_id == fresh.data_set_id) {
      continue;
    }
    return Error(
        Code::kIllegalOperation,
        fmt::format("the store of {} is of another set than the data of {}, or one of them "
                    "predates a restore or a force. Mount the right disk, or name only the "
                    "survivors whose data you want to keep",
                    fresh.id, member.id));
  }
  return std::nullopt;
}

// A named survivor that this member does not hear, if any. It hears only those that it lists.
const MemberId* FindUnheard(const Status& status, const std::vector<MemberId>& named) {
  for (const MemberId& id : named) {
    const auto member = std::ranges::find(status.members, id, &MemberStatus::id);
    if (member == status.members.end() || !member->reachable) return &id;
  }
  return nullptr;
}

// This member, if it has a store without a log.
const MemberStatus* FindLoglessSelf(const Status& status) {
  const auto own = std::ranges::find(status.members, status.self, &MemberStatus::id);
  return own != status.members.end() && own->log_is_fresh && own->durable > 0 ? &*own : nullptr;
}

}  // namespace

// The newest log leads a forced set, and a fresh one is the oldest, however much its store holds.
// A log lacks some of that if it ends sooner, or in an earlier term: then its end never committed.
std::optional<Error> RefuseLossyForce(const Status& status, const std::vector<MemberId>& named) {
  const MemberStatus* fresh = nullptr;
  Term fresh_term = 0;
  std::vector<raft::LogPoint> ends;
  Position committed = 0;  // In one of the logs, and so in the newest.
  for (const MemberStatus& member : status.members) {
    if (!member.reachable || !raft::Contains(named, member.id)) continue;
    if (member.log_is_fresh) {
      if (fresh == nullptr || std::pair(member.durable, member.last_term) >
                                  std::pair(fresh->durable, fresh->last_term)) {
        fresh = &member;
      }
      fresh_term = std::max(fresh_term, member.last_term);
    } else {
      ends.push_back({member.last_term, member.durable});
      committed = std::max(committed, member.applied);
    }
  }
  if (fresh == nullptr) return std::nullopt;
  if (std::optional<Error> refusal = RefuseOtherSet(status, named, *fresh)) return refusal;
  if (ends.empty()) return std::nullopt;
  // Releases up to 0.5.0 do not tell their term.
  const bool untold = std::ranges::min(ends).term == 0;
  if (untold) {
    for (raft::LogPoint& end : ends) end.term = fresh_term;
  }
  const raft::LogPoint newest = std::ranges::max(ends);
  const bool may_hold = fresh->durable <= newest.position && fresh_term <= newest.term;
  if (may_hold && (fresh->durable <= committed || (!untold && fresh->last_term != 0))) {
    return std::nullopt;
  }
  if (const MemberId* unheard = FindUnheard(status, named)) {
    return Error(
        Code::kIllegalOperation,
        fmt::format("{0} has lost its log, and its store may hold more than the logs that this "
                    "member knows of. But it does not hear {1}: start {1}, and name it first",
                    fresh->id, *unheard));
  }
  if (may_hold) {
    return Error(
        Code::kIllegalOperation,
        fmt::format(
            "{0} has lost its log, and nothing shows that the others' logs hold its store's writes "
            "after position {1}. To keep those, force {0} alone, then empty the others and add "
            "them. Or force the others, then add {0}, which first saves its store",
            fresh->id, committed));
  }
  return Error(
      Code::kIllegalOperation,
      fmt::format("{0} has lost its log, but its store is at position {1} and the others' "
                  "logs end {2}. If that store is this set's, keep those writes: force {0} "
                  "alone, then empty the others and add them",
                  fresh->id, fresh->durable,
                  fresh->durable > newest.position ? fmt::format("by {}", newest.position)
                                                   : "in an earlier term"));
}

bool ForceVeto::Admits(const raft::Message& message, uint64_t ticks) {
  const auto* vote = std::get_if<raft::VoteRequest>(&message.body);
  if (vote == nullptr || !vote->forced || !vote->pre_vote) return true;
  const Status status = tracker_.status();
  if (FindUnheard(status, vote->voters) == nullptr) {
    waits_until_.reset();
    const std::optional<Error> refusal = RefuseLossyForce(status, vote->voters);
    if (refusal) Log(refusal->what());
    return !refusal;
  }
  // The one that it does not hear may have the newest log, so only the candidate can be judged.
  const MemberStatus* own = FindLoglessSelf(status);
  if (own == nullptr) return true;
  if (vote->last.term != 0 && vote->last.term < tracker_.least_store_term() &&
      message.sender.set_id == own->data_set_id) {
    Log("it has lost its log, and its store holds writes of a later term than the candidate's log. "
        "Unless another survivor has a newer log, force this member alone to keep them");
    return false;
  }
  if (!waits_until_) waits_until_ = ticks + kMeetingTicks;
  return ticks >= *waits_until_;
}

void ForceVeto::Log(const std::string& why) {
  if (std::exchange(logged_, why) != why)
    LogError("this member takes no part in the force: {}", why);
}

}  // namespace underway::replica
