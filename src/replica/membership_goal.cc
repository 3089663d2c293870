#include "replica/membership_goal.h"

#include <fmt/format.h>

#include <algorithm>

#include "raft/membership.h"
#include "replica/copy/copy_watch.h"
#include "replica/space.h"
#include "tls/address.h"

namespace underway::replica {
namespace {

using namespace std::chrono_literals;
using Kind = raft::MembershipChange::Kind;
using raft::VotingRole;

constexpr auto kMembershipPatience = 30s;  // Without a change, or a new member catching up.
constexpr uint64_t kRollCallTicks = 10s / raft::kTickInterval;
// A leaver that has been silent this long helps no majority, so it need not wait for a joiner.
constexpr auto kDeadAfter = 2s;
constexpr size_t kMostAddressBytes = 255;  // As in `--members`.

// A member that is to go or to lose its vote: a silent one by preference, and the leader last.
const raft::MemberStatus* NextLeaver(const raft::Status& status, const raft::Config& wanted) {
  const raft::MemberStatus* best = nullptr;
  const auto rank = [&](const raft::MemberStatus& member) {
    return std::pair(member.id == status.leader, member.live);
  };
  for (const raft::MemberStatus& member : status.members) {
    const bool learns = member.voting == VotingRole::kLearner;
    if (learns ? wanted.Find(member.id) != nullptr : wanted.IsVoter(member.id)) continue;
    if (best == nullptr || rank(member) < rank(*best)) best = &member;
  }
  return best;
}

const raft::MemberStatus* FindJoining(const raft::Status& status, const raft::Config& wanted) {
  const auto found = std::ranges::find_if(status.members, [&](const raft::MemberStatus& member) {
    return member.voting == VotingRole::kJoining && wanted.IsVoter(member.id);
  });
  return found == status.members.end() ? nullptr : &*found;
}

std::optional<raft::MembershipChange> NextAddition(const raft::Config& config,
                                                   const raft::Config& wanted) {
  const bool vote_is_free =
      config.EventualVoters().size() < std::max(raft::kMaxVoters, wanted.Voters().size());
  for (const auto& [id, voting, seeds, placement] : wanted.members) {
    const raft::ConfigMember* member = config.Find(id);
    if (member == nullptr && config.members.size() == raft::kMaxMembers) continue;
    if (voting == VotingRole::kLearner) {
      if (member == nullptr) return {{Kind::kAddLearner, id, {{id, placement}}}};
    } else if (vote_is_free && (member == nullptr || member->voting == VotingRole::kLearner)) {
      return {{Kind::kAddVoter, id, {{id, placement}}}};
    }
  }
  return std::nullopt;
}

std::map<MemberId, raft::Placement> NewPlacements(const raft::Config& config,
                                                  const raft::Config& wanted) {
  std::map<MemberId, raft::Placement> placements;
  for (const raft::ConfigMember& member : wanted.members) {
    const raft::ConfigMember* now = config.Find(member.id);
    if (now != nullptr && now->placement != member.placement) {
      placements[member.id] = member.placement;
    }
  }
  return placements;
}

// New members join before old ones leave, unless the set is full or the leaver `may_go_first`.
// The leader's placement changes in the last step, since that can move the lead at once.
std::optional<raft::MembershipChange> NextChange(const raft::Status& status,
                                                 const raft::Config& wanted, bool may_go_first) {
  if (auto addition = NextAddition(status.config, wanted)) return addition;
  const raft::MemberStatus* leaver = NextLeaver(status, wanted);
  if (FindJoining(status, wanted) != nullptr && !may_go_first) return std::nullopt;
  raft::MembershipChange change{Kind::kPlace, {}, NewPlacements(status.config, wanted)};
  if (leaver == nullptr) return change.placements.empty() ? std::nullopt : std::optional(change);
  change.kind = wanted.Find(leaver->id) != nullptr ? Kind::kAddLearner : Kind::kRemove;
  change.member = leaver->id;
  if (leaver->id != status.leader) change.placements.erase(status.leader);
  return change;
}

bool Shrinks(const raft::Config& config, const raft::MembershipChange& change) {
  return change.kind == Kind::kRemove || config.IsVoter(change.member);
}

// Whether the set would depend more on the other members.
bool Weakens(const raft::Config& config, const raft::MembershipChange& change) {
  return Shrinks(config, change) || std::ranges::any_of(change.placements, [&](const auto& each) {
           return config.IsVoter(each.first) && each.second.priority == 0;
         });
}

void CheckWanted(const raft::Config& wanted) {
  raft::CheckVoterCount(wanted.Voters().size(), /*spare=*/true);
  CheckAddresses(wanted.Ids());
  raft::CheckSizeAndPriorities(wanted);
}

void CheckRoomRemains(std::vector<MemberStatus> members, const MemberId& leaver) {
  if (SetIsFull(members)) return;  // The removal makes nothing worse.
  std::erase_if(members, [&](const MemberStatus& member) { return member.id == leaver; });
  if (!SetIsFull(members)) return;
  Fail(Code::kOutOfDiskSpace,
       "that would stop inserts and updates, since too few of the remaining members have room: "
       "add space first");
}

bool AwaitsRoom(const std::vector<MemberStatus>& members, const MemberId& joiner) {
  return raft::Contains(JoinersWithoutRoom(members), joiner) &&
         std::ranges::find(members, joiner, &MemberStatus::id)->short_of_space;
}

// Only the newest request changes the configuration, or two would undo each other. An earlier one
// fails if the newest contradicts it, and otherwise waits for its own part to be done.
class ReachMembership {
 public:
  ReachMembership(WantedMembers wanted, uint64_t version, WantedMembers& newest,
                  StatusSource gossip)
      : wanted_{.members = std::move(wanted)},
        version_(version),
        newest_(newest),
        gossip_(std::move(gossip)) {}

  bool operator()(raft::Node& node) {
    const raft::Status status = node.status();
    const bool leads = status.role == raft::Role::kLeader;
    if (leads && !begun_) Begin(status);
    if (!withdrawn_.empty()) return AwaitWithdrawal(status);
    if ((leads || changed_) && status.config_committed && IsDone(status.config)) return true;
    if (!leads) {
      Fail(Code::kNotWritablePrimary, "this member does not lead: ask the leader{}",
           changed_ ? ", which will continue the change" : "");
    }
    const bool replaced = !std::ranges::is_permutation(wanted_.members, newest_);
    if (replaced && !IsDone(status.config)) CheckNotContradicted();
    const raft::MemberStatus* joining = FindJoining(status, wanted_);
    if (joining != nullptr) copies_.Copying(gossip_(), {joining->id}, Clock::now());
    const bool lacks_room =
        joining != nullptr && !joining->installing && AwaitsRoom(gossip_().members, joining->id);
    if (joining != nullptr && joining->live && joining->awaited_voter.empty() &&
        !joining->lacks_indexes && !lacks_room && Gains(status, *joining)) {
      deadline_ = Clock::now() + kMembershipPatience;
    }
    const auto change = NextChange(status, wanted_, LeaverMayGoFirst(status, joining, lacks_room));
    if (change && !replaced && status.config_committed && KnowsWhoWorks(node, status, *change)) {
      Try(node, status, *change);
    }
    if (joining != nullptr && !joining->profile.seeds.empty() && !joining->held_back.empty()) {
      throw Error(Code::kNewReplicaSetConfigurationIncompatible, joining->held_back);
    }
    if (Clock::now() < deadline_) return false;
    if (joining != nullptr && !joining->live && !replaced && status.config_committed) {
      // Left in the configuration, it would hold up later changes, and a quorum of every member.
      node.ChangeMembership(Withdrawal(joining->id));
      withdrawn_ = joining->id;
      deadline_ = Clock::now() + kMembershipPatience;
      return false;
    }
    if (joining != nullptr && !joining->awaited_voter.empty()) {
      Fail(Code::kExceededTimeLimit,
           "{} gets its vote once {} has learnt of it: start or remove {}", joining->id,
           joining->awaited_voter, joining->awaited_voter);
    }
    if (lacks_room) {
      Fail(
          Code::kOutOfDiskSpace,
          "{} gets its vote once its disk has room, since inserts and updates would stop otherwise",
          joining->id);
    }
    if (joining != nullptr && joining->lacks_indexes) {
      Fail(Code::kExceededTimeLimit,
           "{} gets its vote once it has built the unique indexes: see `underway jobs list`",
           joining->id);
    }
    if (joining != nullptr && joining->live && joining->applied > 0) {
      Fail(
          Code::kExceededTimeLimit,
          "{} has not joined: it is {} entries behind, and applies the log no faster than the set "
          "writes it. It gets its vote once it has caught up. Ease the writes, or give it a faster "
          "machine",
          joining->id, Gap(status, joining->applied));
    }
    Fail(Code::kExceededTimeLimit, "the change is unfinished: {}",
         joining != nullptr ? joining->id + " has not joined" : "no quorum has accepted it");
  }

 private:
  void Begin(const raft::Status& status) {
    CheckWanted(wanted_);
    if (version_ <= status.config.version) {
      Fail(Code::kNewReplicaSetConfigurationIncompatible, "the version must be greater than {}",
           status.config.version);
    }
    for (const std::vector<MemberId>& ids : {wanted_.Ids(), status.config.Ids()}) {
      std::ranges::copy_if(ids, std::back_inserter(concerned_),
                           [&](const MemberId& id) { return !IsAsWanted(status.config, id); });
    }
    newest_ = wanted_.members;
    before_ = status.config;
    begun_ = true;
  }

  static uint64_t Gap(const raft::Status& status, Position position) {
    return status.commit - std::min(status.commit, position);
  }

  bool Gains(const raft::Status& status, const raft::MemberStatus& joining) {
    if (std::exchange(joiner_, joining.id) != joining.id || joining.installing) {
      least_gap_ = UINT64_MAX;
      return true;
    }
    const uint64_t gap = Gap(status, joining.match) + Gap(status, joining.applied);
    return gap < std::exchange(least_gap_, std::min(least_gap_, gap));
  }

  bool LeaverMayGoFirst(const raft::Status& status, const raft::MemberStatus* joining,
                        bool joiner_lacks_room) {
    const raft::MemberStatus* leaver = NextLeaver(status, wanted_);
    if (leaver == nullptr || leaver->live || joining == nullptr || !joining->live) {
      leaver_heard_at_ = Clock::now();
      return false;
    }
    if (joining->awaited_voter == leaver->id || joiner_lacks_room) return true;
    raft::Config without = status.config;
    std::erase_if(without.members, [&](const auto& member) { return member.id == leaver->id; });
    return Clock::now() > leaver_heard_at_ + kDeadAfter && !raft::SeedsProblem(without);
  }

  // Makes a joiner what it was. An earlier request may have asked for its vote, and then only its
  // recorded seeds show that it was a member before.
  raft::MembershipChange Withdrawal(const MemberId& joiner) const {
    const raft::ConfigMember* was = before_.Find(joiner);
    if (was == nullptr || (was->voting != VotingRole::kLearner && was->seeds.empty())) {
      return {Kind::kRemove, joiner};
    }
    raft::Placement placement = was->placement;
    placement.priority = 0;
    return {Kind::kAddLearner, joiner, {{joiner, placement}}};
  }

  bool AwaitWithdrawal(const raft::Status& status) const {
    const raft::ConfigMember* member = status.config.Find(withdrawn_);
    const bool done =
        status.config_committed && (member == nullptr || member->voting == VotingRole::kLearner);
    if (!done && Clock::now() < deadline_) return false;
    if (done && member != nullptr) {
      Fail(Code::kExceededTimeLimit, "{} does not answer, so it stays a member without a vote",
           withdrawn_);
    }
    Fail(Code::kExceededTimeLimit, "{} has not joined, since it does not answer{}", withdrawn_,
         done ? ", and has been taken out again" : ": start or remove it");
  }

  bool IsAsWanted(const raft::Config& config, const MemberId& id) const {
    const raft::ConfigMember* is = config.Find(id);
    const raft::ConfigMember* wanted = wanted_.Find(id);
    if (is == nullptr || wanted == nullptr) return is == wanted;
    return is->voting == wanted->voting && is->placement == wanted->placement;
  }

  bool IsDone(const raft::Config& config) const {
    return std::ranges::all_of(concerned_, [&](const auto& id) { return IsAsWanted(config, id); });
  }

  void CheckNotContradicted() const {
    const raft::Config newest{.members = newest_};
    if (IsDone(newest)) return;
    Fail(Code::kConflictingOperationInProgress,
         "this change is unfinished: a later request has replaced it, and asks for the members {}",
         fmt::join(newest.Ids(), ", "));
  }

  // A change that weakens the set waits until the other voters have synced a new entry, or have had
  // the time to.
  bool KnowsWhoWorks(raft::Node& node, const raft::Status& status,
                     const raft::MembershipChange& change) {
    if (!Weakens(status.config, change)) return true;
    if (roll_call_ == 0) {
      roll_call_ = node.CallRoll();
      roll_call_at_ = status.now;
    }
    const uint64_t waited = status.now - roll_call_at_;
    const auto known = [&](const raft::MemberStatus& member) {
      return member.id == change.member || member.voting != raft::VotingRole::kVoter ||
             member.match >= roll_call_ || (!member.live && waited > raft::Limits().election_ticks);
    };
    return std::ranges::all_of(status.members, known) || waited > kRollCallTicks;
  }

  void Try(raft::Node& node, const raft::Status& status, const raft::MembershipChange& change) {
    if (Shrinks(status.config, change)) CheckRoomRemains(gossip_().members, change.member);
    try {
      node.ChangeMembership(change);
      changed_ = true;
      roll_call_ = 0;
      deadline_ = Clock::now() + kMembershipPatience;
    } catch (const Error& error) {
      // A link seems down while a report is late. And the others may seem down because this leader
      // is cut off, which then steps down soon.
      const uint64_t doubt_ticks =
          uint64_t{raft::Limits().quorum_ticks} * (status.commit < roll_call_ ? 2 : 1);
      if (error.code() == Code::kNodeNotFound && status.now - roll_call_at_ <= doubt_ticks) return;
      if (error.code() != Code::kConfigurationInProgress || Clock::now() > deadline_) throw;
    }
  }

  raft::Config wanted_;
  raft::Config before_;  // When this request began.
  uint64_t version_;
  WantedMembers& newest_;
  StatusSource gossip_;
  CopyWatch copies_;
  std::vector<MemberId> concerned_;  // The members that this request changes.
  MemberId withdrawn_;               // A joiner that it has given up on.
  bool begun_ = false;
  bool changed_ = false;
  Position roll_call_ = 0;
  uint64_t roll_call_at_ = 0;  // A tick.
  MemberId joiner_;
  uint64_t least_gap_ = UINT64_MAX;  // Of that joiner, since it last copied a store.
  Clock::time_point leaver_heard_at_ = Clock::now();
  Deadline deadline_ = Clock::now() + kMembershipPatience;
};

}  // namespace

void CheckAddresses(std::vector<MemberId> members) {
  for (const MemberId& member : members) {
    if (member.size() > kMostAddressBytes ||
        std::ranges::any_of(member, [](unsigned char c) { return c < ' '; })) {
      Fail(Code::kInvalidReplicaSetConfig,
           "a member's address takes at most {} bytes and no control characters",
           kMostAddressBytes);
    }
  }
  std::ranges::sort(members);
  if (const auto twice = std::ranges::adjacent_find(members); twice != members.end()) {
    Fail(Code::kInvalidReplicaSetConfig, "{} is listed twice", *twice);
  }
  for (const MemberId& member : members) tls::SplitAddress(member);
}

Goal MembershipGoal(WantedMembers members, uint64_t version, WantedMembers& newest,
                    StatusSource gossip) {
  return ReachMembership(std::move(members), version, newest, std::move(gossip));
}

}  // namespace underway::replica
