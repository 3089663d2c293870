#include "sim/nemesis.h"

#include <algorithm>

#include "raft/quorum.h"
#include "sim/clients.h"

namespace underway::sim {
namespace {

constexpr size_t kBackupsKept = 3;

bool LosesDisk(Fault fault) {
  return fault == Fault::kOldDisk || fault == Fault::kDamagedLog || fault == Fault::kEmptyDisk ||
         fault == Fault::kMove;
}

}  // namespace

Nemesis::Nemesis(World& world) : world_(world), backups_(world.members.size()) {
  for (const Fault fault :
       {Fault::kPartition, Fault::kOneWay, Fault::kPause, Fault::kDiskStall, Fault::kApplyStall,
        Fault::kCrash, Fault::kPowerLoss, Fault::kOldDisk, Fault::kDamagedLog, Fault::kEmptyDisk,
        Fault::kMove, Fault::kHandover}) {
    menu_.insert(menu_.end(), world.random.OneOf({0, 2, 2, 8}), fault);
  }
  menu_.insert(menu_.end(), world.random.OneOf({0, 1}), Fault::kPowerCutAll);
  if (!world.settings.grows && world.settings.members > world.settings.voters) {
    menu_.insert(menu_.end(), 15, Fault::kMembership);
  }
  menu_.push_back(Fault::kCrash);
  world.on_milestone = [this](Member& member) { Ambush(member); };
  // Some sets are founded in peace, and some are not.
  world.scheduler.After(world.random.Percent(70) ? kSecond : 0, [this] { Next(); });
}

void Nemesis::Next() {
  if (healed_) return;
  Random& random = world_.random;
  // Faults come in bursts, since the rare failures need several at the right moment.
  const Micros gap = random.Percent(30) ? 20 * kMilli : 2 * world_.settings.fault_gap;
  world_.scheduler.After(random.Below(gap), [this] { Next(); });

  BackUp(*world_.members[random.Below(backups_.size())]);
  if (world_.settings.grows && random.Percent(70)) Grow();
  if (world_.settings.split_brain && random.Percent(75)) return SplitBrain();
  Inject(menu_[random.Below(menu_.size())], Victim());
}

void Nemesis::BackUp(const Member& member) {
  std::vector<Disk>& backups = backups_[member.number()];
  if (backups.size() == kBackupsKept) {
    if (world_.settings.grows && world_.random.Percent(80)) return;  // The old ones matter.
    backups.erase(backups.begin() + world_.random.Below(kBackupsKept));
  }
  backups.push_back(member.disk);
}

void Nemesis::Ambush(Member& member) {
  Random& random = world_.random;
  if (!random.Percent(world_.settings.ambush_percent) || !world_.oracle.config().founded()) return;
  BackUp(member);
  world_.scheduler.After(random.Below(2 * world_.settings.weather.latency), [this, &member] {
    if (!healed_) Inject(menu_[world_.random.Below(menu_.size())], member);
  });
}

// Cuts the leader off. Once the rest have elected another, they defect to the old one with stale
// disks, until the split heals.
void Nemesis::SplitBrain() {
  Random& random = world_.random;
  Network& network = world_.network;
  const size_t cut_off = std::ranges::count_if(
      world_.members, [&](const auto& member) { return network.side(member->number()); });
  if (cut_off == 0) {
    Process* leader = AnyLeader(world_);
    if (leader == nullptr) return;
    for (const auto& member : world_.members) BackUp(*member);
    network.MoveTo(leader->member().number(), true);
    for (size_t more = random.Below(std::max<size_t>(1, (Size() - 1) / 2)); more > 0; --more) {
      network.MoveTo(random.Below(world_.members.size()), true);
    }
    world_.Trace("FAULT split brain around {}", leader->id());
    return leader->member().Suffer(Fault::kPartition);
  }
  if (random.Percent(cut_off * 2 > Size() ? 50 : 10)) {
    world_.Trace("the split heals");
    for (const auto& member : world_.members) network.MoveTo(member->number(), false);
    return;
  }
  Process* leader = AnyLeader(world_);
  Member& defector = *world_.members[random.Below(world_.members.size())];
  if (leader == nullptr || network.side(leader->member().number())) return;
  if (random.Percent(80))
    Inject(random.OneOf({Fault::kOldDisk, Fault::kEmptyDisk, Fault::kMove}), defector);
  world_.Trace("{} defects", defector.id());
  network.MoveTo(defector.number(), true);
}

Member& Nemesis::Victim() {
  if (Process* leader = AnyLeader(world_); leader != nullptr && world_.random.Percent(30)) {
    return leader->member();
  }
  return *world_.members[world_.random.Below(world_.members.size())];
}

Micros Nemesis::Duration() {
  return world_.random.Below(world_.random.OneOf({20, 300, 1000, 3000}) * kMilli);
}

void Nemesis::Inject(Fault fault, Member& victim) {
  if (fault == Fault::kHandover || fault == Fault::kMembership) return Administer(fault, victim);
  if (LosesDisk(fault) && !MayLoseDisk(victim)) return;
  if (fault == Fault::kMove && world_.oracle.config().set_version < kSetVersion6) return;
  world_.Trace("FAULT {} on {}", Name(fault), victim.id());
  victim.Suffer(fault);
  switch (fault) {
    case Fault::kPartition:
    case Fault::kOneWay:
      return Partition(victim, fault == Fault::kOneWay);
    case Fault::kPause:
      victim.Pause();
      return world_.scheduler.After(Duration(), [&victim] { victim.Resume(); });
    case Fault::kDiskStall:
      victim.disk_stalled_until = world_.scheduler.now() + Duration();
      return;
    case Fault::kApplyStall:
      victim.apply_stalled_until = world_.scheduler.now() + Duration();
      return;
    case Fault::kCrash:
    case Fault::kPowerLoss:
      return Restart(victim, fault == Fault::kCrash);
    case Fault::kPowerCutAll:
      for (const auto& member : world_.members) Restart(*member, false);
      return;
    case Fault::kMove:
      return Move(victim);
    default:
      return LoseDisk(fault, victim);
  }
}

// Cuts the victim and a few others off from the rest, or now and then only some of their links.
void Nemesis::Partition(Member& victim, bool one_way) {
  Random& random = world_.random;
  const uint64_t side = (random.Next() & random.Next()) | (uint64_t{1} << victim.number());
  const Micros duration = Duration() + Duration();
  const bool holding = random.Percent(40);
  const bool outward = random.Percent(50);
  const uint64_t spared_percent = random.OneOf({0, 0, 30});
  for (size_t inside = 0; inside < world_.members.size(); ++inside) {
    for (size_t outside = 0; outside < world_.members.size(); ++outside) {
      if ((side >> inside & 1) == 0 || (side >> outside & 1) == 1) continue;
      if (random.Percent(spared_percent)) continue;
      if (!one_way || outward) world_.network.Cut(inside, outside, duration, holding);
      if (!one_way || !outward) world_.network.Cut(outside, inside, duration, holding);
    }
  }
}

void Nemesis::Restart(Member& victim, bool keeps_mark) {
  victim.Crash();
  if (!keeps_mark) victim.mark.reset();
  world_.scheduler.After(Duration(), [&victim] { victim.Start(); });
}

// A founder that has yet to receive any entry counts as stale too.
bool Nemesis::MayLoseDisk(const Member& victim) const {
  const size_t stale = std::ranges::count_if(world_.members, [&](const auto& member) {
    return member.get() == &victim || member->stale ||
           (member->number() < world_.settings.voters && member->disk.empty_log());
  });
  return 2 * stale < (world_.settings.grows ? Size() : world_.settings.fewest_voters);
}

size_t Nemesis::Size() const {
  const size_t grown = world_.settings.grows ? world_.oracle.config().Voters().size() : 0;
  return std::max(world_.settings.voters, grown);
}

// Adds the next member. As an operator would, it first restarts those whose `--members` is too
// short, and most often names no more members than it must.
void Nemesis::Grow() {
  Process* leader = AnyLeader(world_);
  const size_t size = world_.oracle.config().members.size();
  if (leader == nullptr || size == 0 || size == world_.members.size()) return;
  const size_t least = raft::MajorityOf(size + 1);
  for (const auto& member : world_.members) {
    if (member->named >= least) continue;
    if (member->disk.empty_log()) return;
    BackUp(*member);
    member->named = world_.random.OneOf({least, least, world_.members.size()});
    member->Crash();
    return member->Start();
  }
  Administer(Fault::kMembership, *world_.members[size]);
}

// The other machine has not rebooted, so its mark still fits its disk.
void Nemesis::Move(Member& victim) {
  Restart(victim, true);
  std::swap(victim.disk, victim.disk_elsewhere);
  std::swap(victim.mark, victim.mark_elsewhere);
  victim.stale = true;
}

// The mark stays in memory, and must be found not to fit the disk.
void Nemesis::LoseDisk(Fault fault, Member& victim) {
  Restart(victim, world_.random.Percent(50));
  const std::vector<Disk>& backups = backups_[victim.number()];
  Disk& disk = victim.disk;
  if (fault == Fault::kDamagedLog) {
    disk.LoseEntriesAfter(
        Position(world_.random.In(disk.base.point.position.number(), disk.last().number())));
  } else if (fault == Fault::kOldDisk && !backups.empty()) {
    disk = backups[world_.random.Below(backups.size())];
  } else {
    disk = {};
  }
  if (const size_t remembered = disk.Index().config().Voters().size();
      remembered != 0 && (remembered - 1) / 2 < (Size() - 1) / 2) {
    world_.coverage.Count(Outcome::kDiskFromBeforeGrowth);
  }
  // A backup taken since the last sync has lost nothing that was promised.
  victim.stale |= victim.mark != disk.mark;
}

void Nemesis::Administer(Fault fault, Member& victim) {
  using Kind = raft::MembershipChange::Kind;
  Process* leader = AnyLeader(world_);
  if (leader == nullptr) return;
  raft::Node& node = leader->node();
  const raft::Config& config = node.log().config();
  try {
    if (fault == Fault::kHandover && world_.settings.priorities && world_.random.Percent(50)) {
      raft::MembershipChange change{Kind::kPlace};
      for (const MemberId& id : config.Ids()) {
        change.placements[id].priority = world_.random.OneOf({0, 0, 1, 2});
      }
      node.ChangeMembership(change);
    } else if (fault == Fault::kHandover) {
      node.TransferLeadership(world_.random.Percent(50) ? victim.id() : "");
    } else if (world_.settings.grows) {
      node.ChangeMembership({Kind::kAddVoter, victim.id()});
    } else if (config.IsVoter(victim.id()) &&
               config.Voters().size() > world_.settings.fewest_voters) {
      node.ChangeMembership({world_.random.OneOf({Kind::kRemove, Kind::kAddLearner}), victim.id()});
    } else {
      const auto outsider = std::ranges::find_if(
          world_.members, [&](const auto& member) { return !config.IsVoter(member->id()); });
      if (outsider == world_.members.end()) return;
      node.ChangeMembership({Kind::kAddVoter, (*outsider)->id()});
    }
  } catch (const Error& refusal) {
    return world_.Trace("{} refused: {}", Name(fault), refusal.what());
  }
  world_.Trace("FAULT {} on {}, at {}", Name(fault), victim.id(), leader->id());
  leader->member().Suffer(fault);
  leader->Wake();
}

void Nemesis::Heal() {
  world_.Trace("HEAL");
  healed_ = true;
  world_.network.Heal();
  for (const auto& member : world_.members) {
    member->disk_stalled_until = member->apply_stalled_until = 0;
    member->Resume();
    member->Start();
  }
}

}  // namespace underway::sim
