#include "job/step_aside.h"

#include <algorithm>

#include "base/set_version.h"
#include "store/store.h"

namespace underway::job {
namespace {

using replica::State;

// For drivers to stop sending reads.
constexpr std::chrono::seconds kNotice{1};
constexpr size_t kLeastVoters = 3;

}  // namespace

bool StepAside::Update(const replica::Status& status, int set_version, bool wanted) {
  const std::set<MemberId> holders = store_.Current()->catalog().aside;
  size_t voters = 0, serving = 0, whole = 0, electable = 0, serving_electable = 0;
  bool votes = true;
  for (const replica::MemberStatus& member : status.members) {
    voters += member.voter ? 1 : 0;
    if (member.id == status.self) votes = member.voter;
    if (!member.voter || member.id == status.self) continue;
    const bool may_lead = member.placement.priority > 0;
    electable += may_lead ? 1 : 0;
    // Of two that hold turns, the first by name may go while the other still serves.
    const bool holds = holders.contains(member.id);
    const bool serves =
        member.reachable && (member.state == State::kPrimary || member.state == State::kSecondary);
    serving_electable += serves && may_lead && (!holds || member.id > status.self) ? 1 : 0;
    if (holds) continue;
    serving += serves ? 1 : 0;
    whole += member.reachable && member.state == State::kCopying ? 0 : 1;
  }
  const bool led = !status.leader.empty() && status.leader != status.self;
  // A member that has just started may not know the others yet.
  const bool too_few = votes && voters != 0 && (voters < kLeastVoters || electable == 0);
  Standing next{.new_layouts = set_version >= kSetVersion7,
                .may_ask = voters != 0 && !too_few && set_version >= kSetVersion7,
                .has_turn = !too_few && (!votes || holders.contains(status.self)),
                // Without a leader, the copies may be waiting for this member.
                .majority_whole = too_few || !led || 2 * whole > voters};
  // One must lead, and where the set has another, that one must be able to take over.
  const bool spared = 2 * serving > voters && serving_electable >= std::min<size_t>(electable, 2);
  next.aside = DefersWrites(*store_.Current()) || (wanted && next.has_turn && spared);
  if (!next.aside || status.state == State::kPrimary) aside_since_ = std::nullopt;
  if (!next.has_turn || !spared) {
    next.wait = spared || (!next.has_turn && !holders.empty())
                    ? "waiting for this member's turn to migrate in place"
                    : "waiting for a majority of other members to serve, to migrate in place";
  } else {
    next.wait = next.aside ? Obstacle(status) : "stepping aside to migrate in place";
  }
  const std::lock_guard lock(mutex_);
  return std::exchange(standing_, next) != next;
}

std::string StepAside::Obstacle(const replica::Status& status) {
  if (!aside_since_) {
    aside_since_ = Clock::now();
    fence_.reset();
  }
  if (DefersWrites(*store_.Current())) return {};
  if (status.state != State::kRecovering || Clock::now() < *aside_since_ + kNotice) {
    return "stepping aside to migrate in place";
  }
  // These would keep the old copy's tables on the disk.
  if (!fence_) fence_ = store_.Fence();
  if (store_.HasSnapshotsBefore(*fence_))
    return "waiting for open cursors and snapshots to end, to migrate in place";
  if (is_copied_())
    return "waiting for a backup or a copy of this member to end, to migrate in place";
  return {};
}

Standing StepAside::standing() const {
  const std::lock_guard lock(mutex_);
  return standing_;
}

}  // namespace underway::job
