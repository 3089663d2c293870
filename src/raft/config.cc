#include "raft/config.h"

#include <algorithm>

namespace underway::raft {

bool Contains(const std::vector<MemberId>& members, const MemberId& member) {
  return std::ranges::find(members, member) != members.end();
}

const ConfigMember* Config::Find(std::string_view id) const {
  const auto found = std::ranges::find(members, id, &ConfigMember::id);
  return found == members.end() ? nullptr : &*found;
}

bool Config::IsVoter(std::string_view id) const {
  const ConfigMember* member = Find(id);
  return member != nullptr && member->voting == VotingRole::kVoter;
}

double Config::PriorityOf(std::string_view id) const {
  const ConfigMember* member = Find(id);
  return member != nullptr ? member->placement.priority : Placement().priority;
}

std::vector<MemberId> Config::Ids() const {
  std::vector<MemberId> ids(members.size());
  std::ranges::transform(members, ids.begin(), &ConfigMember::id);
  return ids;
}

std::vector<MemberId> Config::Voters() const {
  std::vector<MemberId> voters;
  for (const ConfigMember& member : members) {
    if (member.voting == VotingRole::kVoter) voters.push_back(member.id);
  }
  return voters;
}

std::vector<MemberId> Config::EventualVoters() const {
  std::vector<MemberId> voters;
  for (const ConfigMember& member : members) {
    if (member.voting != VotingRole::kLearner) voters.push_back(member.id);
  }
  return voters;
}

}  // namespace underway::raft
