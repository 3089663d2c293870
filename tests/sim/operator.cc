#include "sim/operator.h"

#include <algorithm>

#include "replica/lossy_force.h"
#include "sim/clients.h"

namespace underway::sim {
namespace {

constexpr Micros kOutage = 60 * kSecond;  // No message is on its way for longer.
constexpr Micros kForceWithin = 30 * kSecond;

std::vector<MemberId> Everyone(const World& world) {
  std::vector<MemberId> ids;
  ids.reserve(world.members.size());
  for (const auto& member : world.members) ids.push_back(member->id());
  return ids;
}

replica::MemberStatus GossipOf(const Member& member) {
  const Disk& disk = member.disk;
  const History data = disk.empty_log() ? disk.store.history : disk.Index().HistoryAt(disk.last());
  return {.id = member.id(),
          .reachable = true,
          .durable = disk.last(),
          .applied = disk.store.position,
          .log_is_fresh = disk.empty_log(),
          .last_term = data.term,
          .data_set_id = data.set_id,
          .store_history_id = disk.store.history.id};
}

}  // namespace

// Only of members that know their set. Telling the others apart is up to replica::RestoredStore.
void Operator::TakeSnapshots() {
  for (const auto& member : world_.members) {
    const Disk& disk = member->disk;
    if (disk.state.knows_commit && !disk.empty_log() && world_.oracle.Includes(disk.store)) {
      snapshots_.push_back(disk);
    }
  }
}

const Disk& Operator::AnySnapshot() { return snapshots_[world_.random.Below(snapshots_.size())]; }

void Operator::Attach(Member& victim, const Disk& from, bool its_log, Nemesis& nemesis) {
  if (!nemesis.MayLoseDisk(victim)) return;
  world_.Trace("FAULT {} gets another {}", victim.id(), its_log ? "log" : "store");
  nemesis.Restart(victim, world_.random.Percent(50));
  Disk& disk = victim.disk;
  if (its_log) {
    disk.log() = static_cast<const LogVolume&>(from);
  } else {
    disk.store = from.store;
    if (disk.store.position > 0 && !world_.oracle.Includes(disk.store)) {
      world_.coverage.Count(Outcome::kUndoneStoreAttached);
    }
  }
  victim.stale |= !disk.PlanRecovery(victim.mark, victim.named).verified;
}

void Operator::SwapVolumesFor(Micros duration, Nemesis& nemesis) {
  Random& random = world_.random;
  for (const Micros end = world_.scheduler.now() + duration; world_.scheduler.now() < end;) {
    TakeSnapshots();
    Member& victim = *world_.members[random.Below(world_.members.size())];
    const Disk own = victim.disk;
    const bool its_log = random.Percent(40);
    Attach(victim, random.Percent(25) ? Disk() : AnySnapshot(), its_log, nemesis);
    world_.scheduler.RunFor(random.In(1, 800) * kMilli);
    if (random.Percent(50)) Attach(victim, own, its_log, nemesis);
  }
}

void Operator::StopAll() {
  for (const auto& member : world_.members) {
    member->Crash();
    member->mark = member->mark_elsewhere = std::nullopt;
    member->disk_elsewhere = {};
    member->switched_off = member->stale = true;
  }
  world_.scheduler.RunFor(kOutage);
  TakeSnapshots();
}

void Operator::StartAll(const raft::LogIndex& best) {
  if (!best.config().founded()) world_.former_sets.insert(world_.oracle.config().set_id);
  world_.oracle.Rewind(best);
  for (const auto& member : world_.members) {
    member->switched_off = false;
    member->Start();
  }
}

void Operator::Restore() {
  StopAll();
  const Store backup = AnySnapshot().store;
  world_.Trace("RESTORE to {}", backup.position);
  for (const auto& member : world_.members) {
    member->disk = {};
    member->disk.restoring = member->number() == 0 || world_.random.Percent(50);
    if (member->disk.restoring) member->disk.store = backup;
  }
  StartAll(raft::LogIndex({.point = {0, backup.position}}));
  world_.coverage.Count(Outcome::kRestore);
}

// A minority keep a log. Any disk may be an old one, and the first member keeps at least a store.
void Operator::LoseMajority() {
  Random& random = world_.random;
  size_t logs_left = random.In(0, (world_.members.size() - 1) / 2);
  for (const auto& member : world_.members) {
    Disk& disk = member->disk;
    if (member->number() == 0 || random.Percent(30)) disk = AnySnapshot();
    if (logs_left > 0) {
      --logs_left;
    } else if (member->number() == 0 || random.Percent(30)) {
      disk.log() = {};
    } else {
      disk = {};
    }
    disk.Recover(disk.PlanRecovery({}, member->named));
  }
}

Member& Operator::BestSurvivor() const {
  return **std::ranges::max_element(world_.members, {},
                                    [](const auto& member) { return member->disk.last_point(); });
}

bool Operator::ForceIsRefused() const {
  replica::Status status;
  for (const auto& member : world_.members) status.members.push_back(GossipOf(*member));
  const raft::LogIndex best = BestSurvivor().disk.Index();
  return replica::RefuseLossyForce(status, Everyone(world_)) ||
         std::ranges::any_of(status.members, [&](const replica::MemberStatus& member) {
           return member.log_is_fresh && replica::RefuseOtherHistory(best, member);
         });
}

void Operator::Force() {
  StopAll();
  LoseMajority();
  if (ForceIsRefused()) {  // As the refusal advises, keep the fullest store and empty the others.
    world_.coverage.Count(Outcome::kForceRefused);
    const auto& fullest = *std::ranges::max_element(world_.members, {}, [](const auto& member) {
      return std::pair(member->disk.empty_log(), member->disk.last());
    });
    for (const auto& member : world_.members) {
      if (member != fullest) member->disk = {};
    }
  }
  const raft::LogIndex best = BestSurvivor().disk.Index();
  world_.Trace("FORCE, which keeps up to {}", world_.oracle.AgreesThrough(best));
  for (const auto& member : world_.members) {
    Require(!member->disk.empty_log() || member->disk.last() <= world_.oracle.AgreesThrough(best),
            "a force was accepted that drops writes in the store of {}", member->id());
  }
  StartAll(best);
  Process& sponsor = *world_.members[world_.random.Below(world_.members.size())]->process();
  sponsor.node().Force(Everyone(world_));
  for (const Micros end = world_.scheduler.now() + kForceWithin; AnyLeader(world_) == nullptr;) {
    Require(world_.scheduler.now() < end, "a force was accepted, and no member came to lead");
    world_.scheduler.RunFor(10 * kMilli);
  }
  world_.coverage.Count(best.last().term == 0 ? Outcome::kForceWithoutLog : Outcome::kForce);
}

}  // namespace underway::sim
