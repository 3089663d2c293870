#include "sim/leadership.h"

#include <map>

#include "raft/quorum.h"

namespace underway::sim {
namespace {

constexpr Micros kCalm = 13 * kSecond;  // A leader's back-off from earlier faults ends.
constexpr Micros kResumeWithin = 3 * kSecond;
constexpr Micros kWatch = 8 * kSecond;
// To catch up, which takes 4 s without a unique index, and then 14 s on clocks that may run slow.
constexpr Micros kReturnWithin = 25 * kSecond;
constexpr Micros kDistrust = 60 * kSecond;
constexpr Micros kPlaceWithin = 30 * kSecond;
constexpr Micros kWriteEvery = 200 * kMilli;
constexpr int kManyRounds = 5;

void Place(World& world, const std::map<MemberId, raft::Placement>& placements) {
  const auto placed = [&](const raft::ConfigMember& member) {
    return !placements.contains(member.id) || member.placement == placements.at(member.id);
  };
  const Micros deadline = world.scheduler.now() + kPlaceWithin;
  while (!std::ranges::all_of(world.oracle.config().members, placed)) {
    Require(world.scheduler.now() < deadline, "P5: priorities could not be changed");
    if (Process* leader = AnyLeader(world)) {
      try {
        leader->node().ChangeMembership({raft::MembershipChange::Kind::kPlace, {}, placements});
      } catch (const Error& refusal) {
        world.Trace("{}", refusal.what());
      }
    }
    world.scheduler.RunFor(kSecond);
  }
}

class Trial {
 public:
  Trial(World& world, Clients& clients) : world_(world), clients_(clients) {
    // Several in a row can outlast an election timeout, and a leader then rightly yields.
    for (const auto& member : world_.members) member->apply_hiccups = false;
    world_.scheduler.RunFor(kCalm);
  }

  void PartialPartition() {
    if (voters_.size() < 3) return;
    const bool everywhere = world_.random.Percent(30);
    const Term term = Leader().node().term();
    // What the members remember of one round must not hold up the next.
    for (int left = world_.random.Percent(10) ? kManyRounds : 1; left > 0; --left) {
      CutLeaderFromMinority(everywhere);
      for (const Micros duration : {kResumeWithin, kWatch}) {
        const Position before = Leader().node().log().last().position;
        WriteFor(duration);
        Require(clients_.acknowledged() > before, "P5: a partial partition stopped writes");
      }
      world_.network.Heal();
      for (const auto& member : world_.members) member->sync_delay = 0;
      WriteFor(kResumeWithin);
      Require(Leader().node().term() == term, "P5: a partial partition caused an election");
      world_.coverage.Count(Outcome::kPartitionMasked);
    }
  }

  void QuickFailover() {
    if (voters_.size() < 3) return;
    Member& victim = Leader().member();
    const Term term = Leader().node().term();
    for (int left = 3; left > 0; --left) {  // So that the followers' logs differ.
      Write();
      world_.scheduler.RunFor(world_.random.Below(world_.settings.weather.latency));
    }
    victim.Kill();
    // Close and refusal, two rounds of pre-votes and one of votes, and a sync behind another.
    world_.scheduler.RunFor(40 * kMilli + 8 * world_.settings.weather.latency +
                            3 * world_.settings.sync_time);
    Require(AnyLeader(world_) != nullptr && Leader().node().term() == term.Next(),
            "P5: a killed leader was not replaced at once");
    victim.Start();
    world_.coverage.Count(Outcome::kQuickFailover);
  }

  void Priorities() {
    if (voters_.size() < 3) return;
    Member& preferred = world_.Named(voters_[world_.random.Below(voters_.size())]);
    std::map<MemberId, raft::Placement> placements{{preferred.id(), {.priority = 3}}};
    for (const MemberId& voter : voters_) {
      const double priority = placements.size() == 1 ? 1 : world_.random.OneOf({0, 1, 2});
      placements.emplace(voter, raft::Placement{priority});
    }
    const bool may_be_distrusted = preferred.asked_to_lead;
    Place(world_, placements);
    preferred.Kill();
    WriteFor(kResumeWithin);
    preferred.Start();
    WriteFor(kReturnWithin);
    // If it failed to take over during the earlier faults, it is passed over for a minute.
    if (Leader().id() != preferred.id() && may_be_distrusted) WriteFor(kDistrust);
    Require(Leader().id() == preferred.id(), "the lead did not return to {}", preferred.id());
    const Term term = Leader().node().term();
    WriteFor(kWatch);
    Require(Leader().node().term() == term, "the preferred member did not keep the lead");
    ResetPriorities(world_);
    world_.coverage.Count(Outcome::kLeadReturnedByPriority);
  }

 private:
  void CutLeaderFromMinority(bool everywhere) {
    world_.Trace("FAULT partial partition, slow everywhere={}", everywhere);
    // A disk that outlasts a shortened timeout is stuck, which is the liveness trial's subject.
    const bool hasty = world_.settings.limits.stall_ticks < raft::Limits().stall_ticks;
    const Micros delay = (hasty ? 120 : world_.random.In(200, 900)) * kMilli;
    std::vector<Member*> kept{&Leader().member()};
    for (const MemberId& voter : voters_) {
      Member& member = world_.Named(voter);
      if (everywhere) member.sync_delay = delay;
      if (&member == kept[0]) continue;
      if (kept.size() < raft::MajorityOf(voters_.size())) {
        kept.push_back(&member);
      } else {
        world_.network.Cut(kept[0]->number(), member.number(), kResumeWithin + kWatch, false);
        world_.network.Cut(member.number(), kept[0]->number(), kResumeWithin + kWatch, false);
      }
    }
    if (everywhere) return;
    kept[world_.random.In(1, kept.size() - 1)]->disk_stalled_until =
        world_.scheduler.now() + kResumeWithin + kWatch;
  }

  void Write() {
    if (Process* leader = AnyLeader(world_)) {
      clients_.Write(*leader, {});
      leader->Wake();
    }
  }

  void WriteFor(Micros duration) {
    for (Micros spent = 0; spent < duration; spent += kWriteEvery) {
      Write();
      world_.scheduler.RunFor(kWriteEvery);
    }
  }

  Process& Leader() const {
    Process* leader = AnyLeader(world_);
    Require(leader != nullptr, "P5: the set has no leader");
    return *leader;
  }

  World& world_;
  Clients& clients_;
  const std::vector<MemberId> voters_ = world_.oracle.config().Voters();
};

}  // namespace

void CheckPartialPartition(World& world, Clients& clients) {
  Trial(world, clients).PartialPartition();
}

void CheckQuickFailover(World& world, Clients& clients) { Trial(world, clients).QuickFailover(); }

void CheckPriorities(World& world, Clients& clients) { Trial(world, clients).Priorities(); }

void ResetPriorities(World& world) {
  std::map<MemberId, raft::Placement> placements;
  for (const auto& member : world.members) placements[member->id()] = {};
  Place(world, placements);
}

}  // namespace underway::sim
