#include "job/migration/step_aside.h"

#include <algorithm>

#include "apply/pins.h"
#include "runtime/disk_ledger.h"
#include "store/store.h"

namespace underway::job {
namespace {

using replica::State;

// For drivers to stop sending reads.
constexpr std::chrono::seconds kNotice{1};
// A failover or a quick restart changes nothing.
constexpr std::chrono::seconds kLasting{5};
constexpr size_t kLeastVoters = 3;
constexpr size_t kLeastElectable = 2;  // One leads, and one can take over.
// With less room the turn may stand still, so the old versions that pins keep must go.
constexpr uint64_t kLeastRoomBesidePins = 32 << 20;

// The set, as this member sees it. Only `voters` counts the member itself.
struct Census {
  Census(const replica::Status& status, const std::set<MemberId>& holders) {
    for (const replica::MemberStatus& member : status.members) {
      const bool may_lead = member.voter && member.placement.priority > 0;
      voters += member.voter ? 1 : 0;
      if (member.id == status.self) {
        self_votes = member.voter;
        self_may_lead = may_lead;
      }
      if (!member.voter || member.id == status.self) continue;
      electable += may_lead ? 1 : 0;
      // Of two that hold turns, the first by name may go while the other still serves.
      const bool holds = holders.contains(member.id);
      const bool serves = member.reachable &&
                          (member.state == State::kPrimary || member.state == State::kSecondary);
      serving_electable += serves && may_lead && (!holds || member.id > status.self) ? 1 : 0;
      if (holds) continue;
      serving += serves ? 1 : 0;
      whole += member.reachable && member.state == State::kCopying ? 0 : 1;
    }
  }

  // A member that has just started may not know the others yet.
  bool TooFewVoters() const { return self_votes && voters != 0 && voters < kLeastVoters; }
  bool TooFewElectable() const { return self_may_lead && electable < kLeastElectable; }
  bool SparesSelf() const {
    return 2 * serving > voters && serving_electable >= (self_may_lead ? kLeastElectable : 1);
  }

  bool self_votes = true, self_may_lead = false;
  size_t voters = 0, serving = 0, whole = 0, electable = 0, serving_electable = 0;
};

std::set<catalog::CollectionId> Migrating(const store::Store& store) {
  std::set<catalog::CollectionId> migrating;
  for (const auto now = store.Current(); const store::CollectionView& each : now->unfinished()) {
    const store::Layout& layout = each.layout();
    if (layout.deferral || layout.next || each.format() != each.definition().format) {
      migrating.insert(each.definition().id);
    }
  }
  return migrating;
}

// Whether a turn has got so far that it waits for no reader.
bool IsPastReaders(const store::Snapshot& snapshot) {
  return std::ranges::any_of(snapshot.unfinished(), [](const store::CollectionView& each) {
    const store::Layout& layout = each.layout();
    return layout.released() || (layout.deferral && layout.deferral->replaying());
  });
}

// Such a copy's side buffer goes on growing, so it could be discarded during a long wait.
bool SecondCopyRunsOut(const store::Snapshot& snapshot, uint64_t room) {
  return std::ranges::any_of(snapshot.unfinished(), [room](const store::CollectionView& each) {
    return each.layout().next && room <= LiveBytes(each) / 8;
  });
}

}  // namespace

bool StepAside::Update(const replica::Status& status, bool can_read, bool wanted) {
  const std::set<MemberId> holders = store_.Current()->catalog().aside;
  const bool defers = DefersWrites(*store_.Current());
  const Census census(status, holders);
  const Clock::time_point now = Clock::now();
  // One that a force has left out follows no leader until it has saved a whole store.
  const bool other_leads = !status.leader.empty() && status.leader != status.self;
  if (!defers || (other_leads && can_read)) led_at_ = now;
  if (!defers || census.SparesSelf()) spared_at_ = now;
  const bool too_few = census.TooFewVoters() || census.TooFewElectable();
  const bool needed = now > led_at_ + kLasting;
  const bool missed = needed || now > spared_at_ + kLasting;
  Standing next{
      .may_ask = census.voters != 0 && !too_few,
      .has_turn = !too_few && !missed && (!census.self_votes || holders.contains(status.self)),
      // Without a leader, the copies may be waiting for this member.
      .majority_whole =
          census.TooFewVoters() || (needed && !other_leads) || 2 * census.whole > census.voters,
      .aside = defers,
      .needed = needed};
  if (census.TooFewElectable() && !census.TooFewVoters()) {
    next.advice = ". To migrate in place, two other members need a priority above 0";
  }
  if (!next.has_turn || !census.SparesSelf()) {
    next.wait = census.SparesSelf() || (!next.has_turn && !holders.empty())
                    ? "waiting for this member's turn to migrate in place"
                    : "waiting for a majority of other members to serve, to migrate in place";
  } else if (!defers && !wanted) {
    next.wait = "stepping aside to migrate in place";
  } else if (defers && IsPastReaders(*store_.Current())) {
    // The plan may see the turn end first, and the next collection has readers of its own.
    next.wait = "waiting for another migration in place";
  }
  if (defers) NarrowPins();
  if (grace_) {
    const std::set<catalog::CollectionId> migrating = Migrating(store_);
    const bool ended =
        std::erase_if(grace_->collections, [&](auto id) { return !migrating.contains(id); }) > 0;
    // One that ends during the wait has had no turn, and must not prolong the wait of the others.
    const bool waits = wanted && now < grace_->end && !grace_->collections.empty();
    if (ended && !waits) grace_.reset();
  }
  const std::string reader = wanted && !defers ? LongReader() : "";
  if (!reader.empty()) {
    next.busy = true;
    next.wait = fmt::format("waiting for {} to end, to migrate in place", reader);
  } else if (defers || !wanted) {
    attempt_ = {};
  } else if (!next.wait.empty()) {
    attempt_ = {.patience = attempt_.patience};
  } else if (!attempt_.aside_since && AwaitsSessions()) {
    // It keeps its turn, so that the leader's wait comes after the others' turns. The member that
    // leads next then has the whole snapshot of every session that is still open.
    next.wait = "waiting for snapshot sessions to expire, to migrate in place";
  } else {
    AwaitReaders(status, next);
  }
  const std::lock_guard lock(mutex_);
  return std::exchange(standing_, next) != next;
}

bool StepAside::AwaitsSessions() {
  const Clock::time_point now = Clock::now();
  const Deadline end = pins_.SessionsEnd();
  if (end <= now || SecondCopyRunsOut(*store_.Current(), DiskRoom::Of(*store_.ledger()).bytes)) {
    return false;
  }
  if (!grace_) grace_ = Grace{Migrating(store_), end};
  return now < grace_->end;
}

// The patience doubles, so that readers which always overlap are outlasted in the end.
std::string StepAside::LongReader() {
  if (attempt_.given_up) {
    if (store_.HasReadersBefore(*attempt_.fence, Migrating(store_))) return "open cursors";
    attempt_ = {.patience = 2 * attempt_.patience};
  }
  if (!is_copied_()) return "";
  attempt_ = {.patience = attempt_.patience};
  return "a backup or a copy of this member";
}

void StepAside::NarrowPins() {
  const runtime::DiskLedger& ledger = *store_.ledger();
  if (ledger.RoomInPlace() == 0 || ledger.RoomToFinish() < kLeastRoomBesidePins)
    return pins_.Clear();
  const std::set<catalog::CollectionId> migrating = Migrating(store_);
  pins_.Narrow([&](const auto& snapshot) { return store_.Without(snapshot, migrating); });
}

void StepAside::AwaitReaders(const replica::Status& status, Standing& standing) {
  standing.wait = "waiting for open cursors to end, to migrate in place";
  standing.aside = true;
  const Clock::time_point now = Clock::now();
  if (!attempt_.aside_since || status.state == State::kPrimary) {
    attempt_ = {.aside_since = now, .patience = attempt_.patience};
  }
  if (status.state != State::kRecovering || now < *attempt_.aside_since + kNotice) {
    standing.wait = "stepping aside to migrate in place";
    return;
  }
  if (!attempt_.fence) attempt_.fence = store_.Fence();
  NarrowPins();
  if (!store_.HasReadersBefore(*attempt_.fence, Migrating(store_))) return standing.wait.clear();
  attempt_.given_up = now > *attempt_.aside_since + attempt_.patience;
  standing.aside = !attempt_.given_up;
}

Standing StepAside::standing() const {
  const std::lock_guard lock(mutex_);
  return standing_;
}

}  // namespace underway::job
