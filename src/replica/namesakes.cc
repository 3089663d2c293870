#include "replica/namesakes.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coding.h"
#include "raft/node_state.h"
#include "raft/quorum.h"

namespace underway::replica {
namespace {

constexpr size_t kMaxCallers = 4 * raft::kMaxMembers;  // Past this, all are heard anew.
constexpr std::chrono::seconds kNoteTime{2};

}  // namespace

void Namesakes::PutRoster(std::string& out, const raft::Config& config) {
  PutFixed(out, config.set_id);
  PutVarint(out, config.members.size());
  for (const raft::ConfigMember& member : config.members) {
    PutBytes(out, member.id);
    PutVarint(out, member.voting == raft::VotingRole::kVoter);
  }
}

uint64_t Namesakes::OnRoster(raft::Node& node, const MemberId& from, std::string_view roster) {
  Reader reader(roster);
  const auto set_id = reader.Fixed<uint64_t>();
  size_t voters = 0, named = 0;
  bool joining = false;
  for (uint64_t left = reader.Varint(); left > 0; --left) {
    const MemberId id(reader.Bytes());
    const bool votes = reader.Varint() != 0;
    voters += votes;
    named += votes && raft::Contains(options_.members, id);
    joining |= !votes && id == options_.self;
  }
  const bool names_majority = named >= raft::MajorityOf(voters);
  if (callers_.size() > kMaxCallers) callers_.clear();
  // The leader checks a joiner's `--members`, and tells whoever is adding it what to change.
  callers_[from] = {set_id, joining ? named >= 1 : names_majority, names_majority, Clock::now()};
  node.OnRoster(from, set_id, names_majority);
  return set_id;
}

bool Namesakes::Admits(const raft::Node& node, const MemberId& from, raft::Message& message) {
  const uint64_t set_id = message.sender.set_id;
  if (set_id == 0 || set_id == node.log().config().set_id || set_id == forced_set_id_ ||
      node.log().ConfigAt(node.durable_commit()).founded()) {
    return true;
  }
  const auto* request = std::get_if<raft::VoteRequest>(&message.body);
  const auto* reply = std::get_if<raft::VoteReply>(&message.body);
  if (request != nullptr ? request->forced
                         : reply != nullptr && !node.log().config().founded() &&
                               raft::EpochOf(reply->term) > raft::EpochOf(node.term())) {
    forced_set_id_ = set_id;
    return true;
  }
  if (const auto known = callers_.find(from);
      known != callers_.end() && known->second.set_id == set_id) {
    return known->second.ours;
  }
  // The sender does not list this member, or its roster is on the way.
  if (reply == nullptr) return request != nullptr && request->pre_vote;
  message.sender.term = std::min(message.sender.term, node.term());
  return true;
}

std::string Namesakes::Note(const raft::Status& status) const {
  if (status.config.founded() || !status.leader.empty()) return "";
  const auto caller = std::ranges::find_if(callers_, [](const auto& each) {
    return !each.second.ours && Clock::now() - each.second.when < kNoteTime;
  });
  if (caller == callers_.end()) return "";
  return fmt::format(
      "the set of {} lists this member, whose --members do not name a majority of it. If that is "
      "its set, restart it with the right --members",
      caller->first);
}

std::vector<MemberId> Namesakes::HoldersOfEarlierSet(const raft::Status& status) const {
  std::vector<MemberId> holders;
  // After a force, the operator knows of the members that were left out.
  if (!status.config.founded() || raft::EpochOf(status.term) > 0) return holders;
  for (const auto& [member, caller] : callers_) {
    if (caller.names_majority && caller.set_id != 0 && caller.set_id != status.config.set_id &&
        Clock::now() - caller.when < kNoteTime && status.config.Find(member) == nullptr &&
        !raft::Contains(options_.members, member)) {
      holders.push_back(member);
    }
  }
  return holders;
}

}  // namespace underway::replica
