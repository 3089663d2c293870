#include "replica/goals.h"

#include <fmt/format.h>

#include <algorithm>

#include "raft/membership.h"
#include "raft/node_state.h"
#include "replica/copy/copy_watch.h"
#include "replica/membership_goal.h"
#include "replica/waits.h"

namespace underway::replica {
namespace {

using namespace std::chrono_literals;

constexpr auto kStepDownPatience = 4s;
// For a leader that has just lost its majority to be forgotten.
constexpr auto kLeaderPatience = 3s;

}  // namespace

Goal StepDownGoal(MemberId target, StepDownMode mode) {
  const bool force = mode == StepDownMode::kForced;
  const bool persists = mode == StepDownMode::kBeforeStop;
  return [target = std::move(target), force, persists, term = Term{0},
          deadline = Clock::now() + kStepDownPatience](raft::Node& node) mutable {
    const bool late = Clock::now() > deadline;
    const bool leads = node.role() == raft::Role::kLeader;
    const bool begun = term != 0 || persists;
    if (begun && force && (!leads || node.term() != term)) return true;
    // The successor may need this member's vote, so stay until there is one.
    if (begun && !leads && !node.leader().empty()) return true;
    if (!late && begun && node.leaving()) return false;
    // If its successor stalled, it may have been elected again. It then tries once more.
    const bool retries = persists || (begun && node.term() != term);
    if (late || (begun && !retries && node.accepts_proposals())) {
      Fail(Code::kExceededTimeLimit, "no member could take over, so {}",
           leads ? "this one still leads" : "the set has no leader");
    }
    if (begun && !node.accepts_proposals()) return false;
    try {
      node.TransferLeadership(target, force);
      term = node.term();
    } catch (const Error&) {
      if (!retries) throw;  // Else the others may only be short of processor time.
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

Goal ForceGoal(std::vector<MemberId> members, StatusSource gossip, Clock::duration patience) {
  return [patience, members = std::move(members), gossip = std::move(gossip), copies = CopyWatch(),
          asked = Clock::now(), attempt = uint64_t{0},
          old_base = std::optional<uint64_t>()](raft::Node& node) mutable {
    const auto waited = Clock::now() - asked;
    if (!old_base) {
      raft::CheckVoterCount(members.size());
      CheckAddresses(members);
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
  Keep({std::move(goal), std::move(done)});
  has_new_ = true;
}

void Goals::Keep(Pending pending) {
  std::unique_lock lock(mutex_);
  if (stopped_) {
    lock.unlock();
    return pending.done(ShutdownError());
  }
  pending_.push_back(std::move(pending));
}

void Goals::Pursue(SharedNode& node) {
  if (has_new_) has_new_ = false;
  std::unique_lock lock(mutex_);
  std::vector<Pending> all = std::exchange(pending_, {});
  lock.unlock();
  for (Pending& each : all) {
    std::optional<Error> failure;
    try {
      if (!node.Use(std::ref(each.goal))) {
        Keep(std::move(each));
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
