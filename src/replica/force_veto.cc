#include "replica/force_veto.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "raft/node_state.h"
#include "replica/lossy_force.h"

namespace underway::replica {
namespace {

// A vote request may overtake the first gossip. But a survivor that does not list this one sends
// none.
constexpr uint64_t kMeetingTicks = std::chrono::seconds(3) / raft::kTickInterval;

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

}  // namespace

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
  if (refusal) {
    Log(from, fmt::format("this member takes no part in the force while {} stands to lead: {}",
                          from, refusal->what()));
  }
  return !refusal;
}

bool ForceVeto::Counts(const MemberId& from, const raft::Message& message,
                       const raft::LogIndex& log) {
  const auto* vote = std::get_if<raft::VoteReply>(&message.body);
  if (vote == nullptr || !vote->pre_vote || !vote->granted || !message.sender.empty_log ||
      !raft::BeginsEpoch(vote->term)) {
    return true;
  }
  const MemberStatus* voter = tracker_.LastGossip(from);
  if (voter == nullptr || !voter->log_is_fresh) {
    Log(from, fmt::format("the force waits for {} to say what its store holds", from));
    return false;
  }
  const std::optional<Error> refusal = RefuseOtherHistory(log, *voter);
  if (refusal) Log(from, fmt::format("this member does not lead the force: {}", refusal->what()));
  return !refusal;
}

void ForceVeto::Log(const MemberId& about, const std::string& refusal) {
  if (std::exchange(logged_[about], refusal) != refusal) LogError("{}", refusal);
}

}  // namespace underway::replica
