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

bool HasStoreWithoutLog(const Status& status) {
  const auto own = std::ranges::find(status.members, status.self, &MemberStatus::id);
  return own != status.members.end() && own->log_is_fresh && own->durable > 0;
}

// A request for a vote tells what gossip would of the candidate's log, but for how much committed.
void HearCandidate(Status& status, const MemberId& id, uint64_t set_id, raft::LogPoint last) {
  if (last.term == 0 || FindUnheard(status, {id}) == nullptr) return;
  std::erase_if(status.members, [&](const MemberStatus& member) { return member.id == id; });
  status.members.push_back({.id = id,
                            .reachable = true,
                            .durable = last.position,
                            .last_term = last.term,
                            .data_set_id = set_id});
}

// For when either side may hold writes that the other lacks. The choice that saves them is first.
std::string BothChoices(const MemberId& fresh) {
  return fmt::format(
      "force the others, then add {0}, which loses any writes that only it holds. From release "
      "0.5.1 on, it first saves its store. Or force {0} alone, then empty the others and add them, "
      "which loses any that only they hold. Copy their directories before you empty them",
      fresh);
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
        fmt::format("{} has lost its log, and its store may hold more than the logs that this "
                    "member knows of. But it does not hear {}. Check that every survivor runs. "
                    "Another may know more, if you name that one first. "
                    "If none does, {}",
                    fresh->id, *unheard, BothChoices(fresh->id)));
  }
  if (may_hold) {
    return Error(
        Code::kIllegalOperation,
        fmt::format("{} has lost its log, and nothing shows that the others' logs hold its "
                    "store's writes after position {}. That store is at position {}, and the "
                    "newest log ends at {}. Either {}",
                    fresh->id, committed, fresh->durable, newest.position, BothChoices(fresh->id)));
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

// Only the newest log can win a force. So a survivor that is not heard cannot make this candidate
// harmless: if its log is newer it stands itself, and is judged then.
bool ForceVeto::Admits(const MemberId& from, const raft::Message& message, uint64_t ticks) {
  const auto* vote = std::get_if<raft::VoteRequest>(&message.body);
  if (vote == nullptr || !vote->forced || !vote->pre_vote) return true;
  Status status = tracker_.status();
  if (HasStoreWithoutLog(status) && FindUnheard(status, vote->voters) != nullptr) {
    if (!waits_until_) waits_until_ = ticks + kMeetingTicks;
    if (ticks < *waits_until_) return false;
  } else {
    waits_until_.reset();
  }
  HearCandidate(status, from, message.sender.set_id, vote->last);
  const std::optional<Error> refusal = RefuseLossyForce(status, vote->voters);
  if (refusal && std::exchange(logged_[from], refusal->what()) != refusal->what()) {
    LogError("this member takes no part in the force while {} stands to lead: {}", from,
             refusal->what());
  }
  return !refusal;
}

}  // namespace underway::replica
