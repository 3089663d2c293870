#include "sim/membership.h"

#include <algorithm>

namespace underway::sim {
namespace {

using Kind = raft::MembershipChange::Kind;

constexpr Micros kCalm = 13 * kSecond;  // A leader's back-off from earlier faults ends.
constexpr Micros kResumeWithin = 5 * kSecond;
constexpr Micros kWriteEvery = 250 * kMilli;
constexpr Micros kForGood = 1000 * kSecond;
constexpr int kChanges = 3;

class Trial {
 public:
  Trial(World& world, Clients& clients) : world_(world), clients_(clients) {}

  void ChangeBesideFaults() {
    for (const auto& member : world_.members) member->apply_hiccups = false;
    world_.scheduler.RunFor(kCalm);
    Random& random = world_.random;
    for (uint64_t cuts = random.In(1, 2 * Ids().size()); cuts > 0; --cuts) {
      const size_t one = AnyMember().number(), other = AnyMember().number();
      world_.Trace("FAULT cut from {} to {}", one, other);
      world_.network.Cut(one, other, kForGood, false);
      world_.network.Cut(other, one, kForGood, false);
    }
    if (random.Percent(50)) AnyMember().Kill();
    if (!TakesWrites()) return;
    for (int left = kChanges; left > 0; --left) {
      if (!TryChange()) continue;
      Require(TakesWrites(), "P5: a change of members was accepted, and stopped the set");
      world_.coverage.Count(Outcome::kChangeBesideCuts);
    }
  }

  void EmptyFounders() {
    world_.network.Heal();
    for (const auto& member : world_.members) member->Start();
    Require(TakesWrites() || TakesWrites(), "P5: the healed set takes no writes");
    const auto is_founder = [&](const Member& member) {
      return member.number() < world_.settings.voters;
    };
    const auto holds_set = [&](const MemberId& id) {
      const Member& member = world_.Named(id);
      return !is_founder(member) && member.process()->node().log().config().Ids() == Ids();
    };
    // Founders whose seeds have grown would need the holders' votes anyway.
    if (world_.settings.grows || std::ranges::none_of(Ids(), holds_set)) return;
    for (const auto& member : world_.members) {
      if (!is_founder(*member)) continue;
      member->Crash();
      member->disk = {};
      member->mark.reset();
      member->stale = true;
    }
    world_.scheduler.RunFor(kResumeWithin);
    for (const auto& member : world_.members) member->Start();
    world_.scheduler.RunFor(kResumeWithin);
    Require(AnyLeader(world_) == nullptr, "P6: emptied founders did not wait for an operator");
    world_.coverage.Count(Outcome::kFoundingHeldUp);
  }

 private:
  std::vector<MemberId> Ids() const { return world_.oracle.config().Ids(); }
  Member& AnyMember() { return world_.Named(Ids()[world_.random.Below(Ids().size())]); }

  bool TryChange() {
    Process* leader = AnyLeader(world_);
    if (leader == nullptr) return false;
    leader->node().CallRoll();  // As a request does.
    WriteFor(kSecond);
    raft::MembershipChange change{
        world_.random.OneOf({Kind::kRemove, Kind::kRemove, Kind::kAddLearner, Kind::kPlace}),
        world_.random.Percent(30) ? leader->id() : AnyMember().id()};
    if (change.kind == Kind::kPlace) {
      change.placements[AnyMember().id()] = {.priority = 0};
      change.placements[std::exchange(change.member, {})] = {.priority = 0, .hidden = true};
    }
    world_.Trace("FAULT change {} of {}", static_cast<int>(change.kind), change.member);
    try {
      leader->node().ChangeMembership(change);
      return true;
    } catch (const Error& refusal) {
      world_.Trace("{}", refusal.what());
      return false;
    }
  }

  bool TakesWrites() {
    WriteFor(kResumeWithin);
    const Position before = world_.oracle.committed();
    WriteFor(kSecond);
    return clients_.acknowledged() > before;
  }

  // As a driver would, which finds no hidden member.
  void WriteFor(Micros duration) {
    for (Micros spent = 0; spent < duration; spent += kWriteEvery) {
      for (const raft::ConfigMember& member : std::vector(world_.oracle.config().members)) {
        Process* process = world_.Named(member.id).process();
        if (process == nullptr || member.placement.hidden) continue;
        clients_.Write(*process, {});
        process->Wake();
      }
      world_.scheduler.RunFor(kWriteEvery);
    }
  }

  World& world_;
  Clients& clients_;
};

}  // namespace

void CheckChangesOfMembers(World& world, Clients& clients) {
  Trial trial(world, clients);
  trial.ChangeBesideFaults();
  trial.EmptyFounders();
}

}  // namespace underway::sim
