#include "replica/goals.h"

#include <fmt/format.h>

#include <algorithm>

#include "raft/membership.h"
#include "raft/node_state.h"
#include "replica/copy/copy_watch.h"
#include "replica/space.h"
#include "replica/waits.h"
#include "tls/address.h"

namespace underway::replica {
namespace {

using namespace std::chrono_literals;
using Kind = raft::MembershipChange::Kind;

constexpr auto kStepDownPatience = 4s;
constexpr auto kMembershipPatience = 30s;  // Without a change, or a new member catching up.
// For a leader that has just lost its majority to be forgotten.
constexpr auto kLeaderPatience = 3s;
constexpr uint64_t kRollCallTicks = 10s / raft::kTickInterval;

// A member that `wanted` leaves out: a silent one by preference, and the leader last.
const MemberId* NextToRemove(const raft::Status& status, const std::vector<MemberId>& wanted) {
  const raft::MemberStatus* best = nullptr;
  const auto rank = [&](const raft::MemberStatus& member) {
    return std::pair(member.id == status.leader, member.live);
  };
  for (const raft::MemberStatus& member : status.members) {
    if (raft::Contains(wanted, member.id)) continue;
    if (best == nullptr || rank(member) < rank(*best)) best = &member;
  }
  return best == nullptr ? nullptr : &best->id;
}

const raft::MemberStatus* FindJoining(const raft::Status& status,
                                      const std::vector<MemberId>& wanted) {
  const auto found = std::ranges::find_if(status.members, [&](const raft::MemberStatus& member) {
    return member.voting == raft::VotingRole::kJoining && raft::Contains(wanted, member.id);
  });
  return found == status.members.end() ? nullptr : &*found;
}

// New members join before old ones leave, unless the set is full or a silent leaver is in the way.
std::optional<raft::MembershipChange> NextChange(const raft::Status& status,
                                                 const std::vector<MemberId>& wanted,
                                                 bool joiner_lacks_room) {
  const auto voters = std::ranges::count_if(status.members, [](const raft::MemberStatus& member) {
    return member.voting != raft::VotingRole::kLearner;
  });
  const size_t most = std::max(raft::kMaxVoters, wanted.size());
  for (const MemberId& id : wanted) {
    const raft::ConfigMember* member = status.config.Find(id);
    const bool lacks_vote = member == nullptr || member->voting == raft::VotingRole::kLearner;
    if (lacks_vote && std::cmp_less(voters, most)) return {{Kind::kAddVoter, id}};
  }
  const MemberId* leaver = NextToRemove(status, wanted);
  const raft::MemberStatus* joining = FindJoining(status, wanted);
  if (leaver == nullptr) return std::nullopt;
  const bool in_the_way =
      joining != nullptr && joining->live &&
      (joining->awaited_voter == *leaver || joiner_lacks_room) &&
      !std::ranges::find(status.members, *leaver, &raft::MemberStatus::id)->live;
  if (joining != nullptr && !in_the_way) return std::nullopt;
  return {{Kind::kRemove, *leaver}};
}

void CheckMembers(std::vector<MemberId> members, bool spare = false) {
  raft::CheckVoterCount(members.size(), spare);
  std::ranges::sort(members);
  if (const auto twice = std::ranges::adjacent_find(members); twice != members.end()) {
    Fail(Code::kInvalidReplicaSetConfig, "{} is listed twice", *twice);
  }
  for (const MemberId& member : members) tls::SplitAddress(member);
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
  ReachMembership(std::vector<MemberId> wanted, uint64_t version, std::vector<MemberId>& newest,
                  StatusSource gossip)
      : wanted_(std::move(wanted)),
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
    const bool replaced = !std::ranges::is_permutation(wanted_, newest_);
    if (replaced && !IsDone(status.config)) CheckNotContradicted();
    const raft::MemberStatus* joining = FindJoining(status, wanted_);
    if (joining != nullptr) copies_.Copying(gossip_(), {joining->id}, Clock::now());
    const bool lacks_room =
        joining != nullptr && !joining->installing && AwaitsRoom(gossip_().members, joining->id);
    if (joining != nullptr && joining->live && joining->awaited_voter.empty() &&
        (joining->installing || joining->match > match_ || joining->applied > applied_) &&
        !joining->lacks_indexes && !lacks_room) {
      match_ = joining->match;
      applied_ = joining->applied;
      deadline_ = Clock::now() + kMembershipPatience;
    }
    const auto change = NextChange(status, wanted_, lacks_room);
    if (change && !replaced && status.config_committed && KnowsWhoWorks(node, status, *change)) {
      Try(node, status, *change);
    }
    if (joining != nullptr && !joining->profile.seeds.empty() && !joining->held_back.empty()) {
      throw Error(Code::kNewReplicaSetConfigurationIncompatible, joining->held_back);
    }
    if (Clock::now() < deadline_) return false;
    if (joining != nullptr && !joining->live && !replaced && status.config_committed) {
      // Left in the configuration, it would hold up later changes, and a quorum of every member.
      node.ChangeMembership({Kind::kRemove, joining->id});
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
    Fail(Code::kExceededTimeLimit, "the change is unfinished: {}",
         joining != nullptr ? joining->id + " has not joined" : "no quorum has accepted it");
  }

 private:
  void Begin(const raft::Status& status) {
    CheckMembers(wanted_, /*spare=*/true);
    if (version_ <= status.config.version) {
      Fail(Code::kNewReplicaSetConfigurationIncompatible, "the version must be greater than {}",
           status.config.version);
    }
    for (const MemberId& id : wanted_) {
      if (!status.config.IsVoter(id)) joiners_.push_back(id);
    }
    for (const raft::ConfigMember& member : status.config.members) {
      if (!raft::Contains(wanted_, member.id)) leavers_.push_back(member.id);
    }
    newest_ = wanted_;
    begun_ = true;
  }

  bool AwaitWithdrawal(const raft::Status& status) const {
    const bool gone = status.config_committed && status.config.Find(withdrawn_) == nullptr;
    if (!gone && Clock::now() < deadline_) return false;
    Fail(Code::kExceededTimeLimit, "{} has not joined, since it does not answer{}", withdrawn_,
         gone ? ", and has been taken out again" : ": start or remove it");
  }

  bool IsDone(const raft::Config& config) const {
    return std::ranges::all_of(joiners_, [&](const MemberId& id) { return config.IsVoter(id); }) &&
           std::ranges::all_of(leavers_,
                               [&](const MemberId& id) { return config.Find(id) == nullptr; });
  }

  void CheckNotContradicted() const {
    const auto kept = [&](const MemberId& id) { return raft::Contains(newest_, id); };
    if (std::ranges::all_of(joiners_, kept) && std::ranges::none_of(leavers_, kept)) return;
    Fail(Code::kConflictingOperationInProgress,
         "this change is unfinished: a later request has replaced it, and asks for the members {}",
         fmt::join(newest_, ", "));
  }

  // A removal waits until those that remain have synced a new entry, or have had the time to.
  bool KnowsWhoWorks(raft::Node& node, const raft::Status& status,
                     const raft::MembershipChange& change) {
    if (change.kind != Kind::kRemove) return true;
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
    if (change.kind == Kind::kRemove) CheckRoomRemains(gossip_().members, change.member);
    try {
      node.ChangeMembership(change);
      changed_ = true;
      roll_call_ = 0;
      deadline_ = Clock::now() + kMembershipPatience;
    } catch (const Error& error) {
      // The others may seem down because this leader is cut off. It then steps down soon.
      if (error.code() == Code::kNodeNotFound && status.commit < roll_call_ &&
          status.now - roll_call_at_ <= uint64_t{2} * raft::Limits().quorum_ticks) {
        return;
      }
      if (error.code() != Code::kConfigurationInProgress || Clock::now() > deadline_) throw;
    }
  }

  std::vector<MemberId> wanted_;
  uint64_t version_;
  std::vector<MemberId>& newest_;
  StatusSource gossip_;
  CopyWatch copies_;
  std::vector<MemberId> joiners_;
  std::vector<MemberId> leavers_;
  MemberId withdrawn_;  // A joiner that it has given up on.
  bool begun_ = false;
  bool changed_ = false;
  Position roll_call_ = 0;
  uint64_t roll_call_at_ = 0;  // A tick.
  Position match_ = 0;
  Position applied_ = 0;
  Deadline deadline_ = Clock::now() + kMembershipPatience;
};

}  // namespace

Goal StepDownGoal(MemberId target, StepDownMode mode) {
  const bool force = mode == StepDownMode::kForced;
  const bool persists = mode == StepDownMode::kBeforeStop;
  return [target = std::move(target), force, persists, mode, term = Term{0},
          deadline = Clock::now() + kStepDownPatience](raft::Node& node) mutable {
    const bool late = Clock::now() > deadline;
    const bool leads = node.role() == raft::Role::kLeader;
    const bool begun = term != 0 || persists;
    if (begun && force && (!leads || node.term() != term)) return true;
    // The successor may need this member's vote, so stay until there is one.
    if (begun && !leads && !node.leader().empty()) return true;
    if (!late && begun && node.status().leaving) return false;
    if (late || (begun && !persists && node.accepts_proposals())) {
      Fail(Code::kExceededTimeLimit, "no member could take over, so {}",
           leads ? "this one still leads" : "the set has no leader");
    }
    if (begun && !node.accepts_proposals()) return false;
    term = node.term();
    try {
      node.TransferLeadership(target, force, mode == StepDownMode::kWithNotice);
    } catch (const Error&) {
      if (!persists) throw;  // Else the others may only be short of processor time.
    }
    return false;
  };
}

Goal AppliedGoal(size_t members, Position position, Deadline deadline) {
  return [=](raft::Node& node) {
    if (node.role() != raft::Role::kLeader) {
      Fail(Code::kPrimarySteppedDown, "a majority has the write");
    }
    if (node.CountApplied(position) >= members) return true;
    if (Clock::now() < deadline) return false;
    Fail(Code::kExceededTimeLimit, "waiting for replication timed out");
  };
}

Goal MembershipGoal(std::vector<MemberId> members, uint64_t version, std::vector<MemberId>& newest,
                    StatusSource gossip) {
  return ReachMembership(std::move(members), version, newest, std::move(gossip));
}

Goal ForceGoal(std::vector<MemberId> members, StatusSource gossip, Clock::duration patience) {
  return [patience, members = std::move(members), gossip = std::move(gossip), copies = CopyWatch(),
          asked = Clock::now(), attempt = uint64_t{0},
          old_base = std::optional<uint64_t>()](raft::Node& node) mutable {
    const auto waited = Clock::now() - asked;
    if (!old_base) {
      CheckMembers(members);
      if (!node.leader().empty() && waited < kLeaderPatience) return false;
      old_base = node.log().config().time_base;
      attempt = node.Force(members);
      return false;
    }
    const raft::Status status = node.status();
    if (status.config_committed && status.config.time_base > *old_base) {
      const std::vector<MemberId> voters = status.config.Voters();
      if (std::ranges::is_permutation(voters, members)) return true;
      // A copy from before the force brings the old members, which a fresh log did not know.
      if (raft::EpochOf(status.last.term) == raft::EpochOf(status.term)) {
        Fail(Code::kConflictingOperationInProgress, "another request has forced the set, to {}",
             fmt::join(voters, ", "));
      }
    }
    // The new configuration may need a survivor that must first copy the leader.
    if (!status.leader.empty() && copies.Copying(gossip(), members, Clock::now())) {
      asked = Clock::now();
      return false;
    }
    if (waited < patience) return false;
    Fail(Code::kExceededTimeLimit, "{}: every member named must be running, and reach the others",
         node.AbandonForce(attempt)
             ? "the set was not forced"
             : "the force is unfinished and may still take effect, so keep the other members "
               "stopped and ask again");
  };
}

void Goals::Add(Goal goal, Done done) {
  std::unique_lock lock(mutex_);
  if (stopped_) {
    lock.unlock();
    return done(ShutdownError());
  }
  pending_.push_back({std::move(goal), std::move(done)});
}

void Goals::Pursue(SharedNode& node) {
  std::unique_lock lock(mutex_);
  std::vector<Pending> all = std::exchange(pending_, {});
  lock.unlock();
  for (Pending& each : all) {
    std::optional<Error> failure;
    try {
      if (!node.Use(std::ref(each.goal))) {
        Add(std::move(each.goal), std::move(each.done));
        continue;
      }
    } catch (const Error& error) {
      failure = error;
    }
    each.done(failure);
  }
}

void Goals::Stop() {
  std::unique_lock lock(mutex_);
  stopped_ = true;
  const std::vector<Pending> all = std::exchange(pending_, {});
  lock.unlock();
  for (const Pending& each : all) each.done(ShutdownError());
}

}  // namespace underway::replica
