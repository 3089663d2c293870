#include "raft/membership.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/sort_distinct.h"
#include "raft/quorum.h"

namespace underway::raft {
namespace {

Config NextVersion(Config config) {
  ++config.version;
  config.forced = false;
  return config;
}

void SetVotingRole(Config& config, const MemberId& id, VotingRole voting) {
  const auto member = std::ranges::find(config.members, id, &ConfigMember::id);
  if (member == config.members.end()) {
    config.members.push_back({id, voting});
  } else {
    member->voting = voting;
  }
}

void Edit(Config& config, const MembershipChange& change) {
  const ConfigMember* member = config.Find(change.member);
  const auto refuse = [&](std::string_view why) {
    Fail(Code::kInvalidReplicaSetConfig, "{} {}", change.member, why);
  };
  switch (change.kind) {
    case MembershipChange::Kind::kAddVoter:
      if (member != nullptr && member->voting != VotingRole::kLearner)
        refuse("is already a voting member");
      return SetVotingRole(config, change.member, VotingRole::kJoining);
    case MembershipChange::Kind::kAddLearner:
      if (member != nullptr && member->voting == VotingRole::kLearner)
        refuse("is already a learner");
      return SetVotingRole(config, change.member, VotingRole::kLearner);
    case MembershipChange::Kind::kPlace:
      return;
    case MembershipChange::Kind::kRemove:
      if (member == nullptr) refuse("is not a member of the set");
      std::erase_if(config.members, [&](const ConfigMember& m) { return m.id == change.member; });
  }
}

std::optional<std::string> SeedsProblem(const Config& config, const std::vector<MemberId>& voters) {
  for (const ConfigMember& member : config.members) {
    if (member.seeds.empty()) {
      if (member.voting != VotingRole::kVoter) continue;  // It is checked before it gets a vote.
      return fmt::format("{} has not reported its --members; start it or remove it", member.id);
    }
    const size_t named = std::ranges::count_if(
        voters, [&](const MemberId& voter) { return std::ranges::count(member.seeds, voter) > 0; });
    if (named < MajorityOf(voters.size())) {
      return fmt::format(
          "the --members of {} names only {} of the {} voting members, so after losing its disk it "
          "could found a second set; restart it with --members {}",
          member.id, named, voters.size(), fmt::join(voters, ","));
    }
  }
  return std::nullopt;
}

}  // namespace

void CheckVoterCount(size_t count, bool spare) {
  if (count == 0 || count > (spare ? kMaxVotersWithSpare : kMaxVoters)) {
    Fail(Code::kInvalidReplicaSetConfig, "a set has 1 to {} voting members{}, not {}", kMaxVoters,
         spare ? ", and one more while a member is replaced" : "", count);
  }
}

void CheckSizeAndPriorities(const Config& config) {
  if (config.members.size() > kMaxMembers) {
    Fail(Code::kInvalidReplicaSetConfig, "a set has at most {} members", kMaxMembers);
  }
  const auto electable = [&](const MemberId& voter) { return config.PriorityOf(voter) > 0; };
  if (std::ranges::none_of(config.Voters(), electable)) {
    Fail(Code::kInvalidReplicaSetConfig, "a set needs a voting member with a priority above 0");
  }
}

std::vector<MemberId> CheckedVoters(std::vector<MemberId> voters) {
  SortDistinct(voters);
  CheckVoterCount(voters.size());
  return voters;
}

Config FoundingConfig(const std::vector<MemberId>& seeds, uint64_t set_id, uint64_t wall_seconds) {
  Config config{.set_id = set_id, .version = 1, .time_base = wall_seconds << kSecondsShift};
  // Founders vote only for a candidate with their own seeds.
  for (const MemberId& seed : seeds) config.members.push_back({seed, VotingRole::kVoter, seeds});
  return config;
}

Config ForcedConfig(const Config& current, const std::vector<MemberId>& voters, Position last,
                    uint64_t wall_seconds) {
  const uint64_t known_seconds = (current.time_base + last.number()) >> kSecondsShift;
  Config config{.set_id = current.set_id,
                .version = current.version + 1,
                .time_base = std::max(wall_seconds, known_seconds + 2) << kSecondsShift,
                .forced = true,
                .set_version = current.set_version};
  for (const MemberId& voter : voters) {
    const ConfigMember* known = current.Find(voter);
    ConfigMember& member = config.members.emplace_back(known ? *known : ConfigMember{voter});
    member.voting = VotingRole::kVoter;
    if (member.placement.priority == 0) member.placement = {.tags = member.placement.tags};
  }
  return config;
}

Config ChangedConfig(Config current, const MembershipChange& change) {
  if (change.member.empty() && change.kind != MembershipChange::Kind::kPlace) {
    Fail(Code::kInvalidReplicaSetConfig, "a member needs a host and port");
  }
  const bool adds_vote = change.kind == MembershipChange::Kind::kAddVoter;
  const bool removes_vote = current.IsVoter(change.member);
  Config next = NextVersion(std::move(current));
  Edit(next, change);
  for (ConfigMember& member : next.members) {
    if (change.placements.contains(member.id)) member.placement = change.placements.at(member.id);
  }
  CheckVoterCount(next.Voters().size(), /*spare=*/true);
  CheckVoterCount(next.EventualVoters().size(), /*spare=*/true);
  CheckSizeAndPriorities(next);
  std::optional<std::string> problem;
  if (adds_vote) problem = SeedsProblem(next, next.EventualVoters());
  if (removes_vote) problem = SeedsProblem(next);
  if (problem) throw Error(Code::kNewReplicaSetConfigurationIncompatible, *problem);
  return next;
}

Config PromotedConfig(Config current, const MemberId& member) {
  Config next = NextVersion(std::move(current));
  SetVotingRole(next, member, VotingRole::kVoter);
  return next;
}

bool PromotionRaisesBound(const Config& config) { return config.Voters().size() % 2 == 0; }

std::optional<std::string> SeedsProblem(const Config& config) {
  return SeedsProblem(config, config.Voters());
}

}  // namespace underway::raft
