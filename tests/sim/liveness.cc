#include "sim/liveness.h"

#include <set>

#include "raft/quorum.h"

namespace underway::sim {
namespace {

constexpr Micros kCalm = 13 * kSecond;  // A leader's back-off from earlier faults ends.
constexpr Micros kResumeWithin = 5 * kSecond;
constexpr Micros kWatch = 3 * kSecond;
constexpr Micros kWriteEvery = 250 * kMilli;

enum class Trouble {
  kEntriesLost,
  kLogHangs,
  kApplyHangs,
  kReadsHang,
  kCutOff,
  kEveryLogHangs,
  kLogHangsHalfCutOff,   // It keeps just enough followers for a quorum of heartbeats.
  kCutOffBesideLaggard,  // And another member's apply hangs, so that one must not go on to lead.
  kEntriesLostBetweenSites,  // The leader's site is the largest minority.
};

class Trial {
 public:
  Trial(World& world, Clients& clients) : world_(world), clients_(clients) {}

  void Run() {
    world_.scheduler.RunFor(kCalm);
    if (voters_.size() < 3) return;
    Random& random = world_.random;
    Member& victim = random.Percent(60) ? Leader().member()
                                        : world_.Named(voters_[random.Below(voters_.size())]);
    const Trouble trouble = random.OneOf(
        {Trouble::kEntriesLost, Trouble::kLogHangs, Trouble::kApplyHangs, Trouble::kReadsHang,
         Trouble::kCutOff, Trouble::kEveryLogHangs, Trouble::kLogHangsHalfCutOff,
         Trouble::kCutOffBesideLaggard, Trouble::kEntriesLostBetweenSites});
    world_.Trace("FAULT lasting trouble {} on {}", static_cast<int>(trouble), victim.id());
    Begin(trouble, victim);
    trouble == Trouble::kEveryLogHangs ? ExpectNoChange() : ExpectSetGoesOn(trouble, victim);
    world_.network.Heal();
  }

 private:
  void Begin(Trouble trouble, Member& victim) {
    const Micros until = world_.scheduler.now() + kResumeWithin + kWatch;
    switch (trouble) {
      case Trouble::kEntriesLost:
        return world_.network.LoseEntriesFrom(victim.number(), kResumeWithin + kWatch);
      case Trouble::kEntriesLostBetweenSites:
        if (victim.id() == Leader().id()) LoseEntriesBetweenSites(victim);
        return;
      case Trouble::kLogHangs:
        victim.disk_stalled_until = until;
        return;
      case Trouble::kApplyHangs:
        victim.apply_stalled_until = until;
        return;
      case Trouble::kReadsHang:
        victim.reads_hung_from = world_.scheduler.now();
        victim.reads_hung_until = until;
        return;
      case Trouble::kCutOff:
        return world_.network.MoveTo(victim.number(), true);
      case Trouble::kLogHangsHalfCutOff:
        victim.disk_stalled_until = until;
        if (victim.id() == Leader().id()) CutFromMinority(victim);
        return;
      case Trouble::kCutOffBesideLaggard:
        if (victim.id() == Leader().id()) {
          laggard_ = voters_[voters_[0] == victim.id() ? 1 : 0];
          world_.Named(laggard_).apply_stalled_until = until;
        }
        return world_.network.MoveTo(victim.number(), true);
      case Trouble::kEveryLogHangs:
        for (const auto& member : world_.members) member->disk_stalled_until = until;
    }
  }

  void CutFromMinority(const Member& victim) {
    size_t left = voters_.size() - raft::MajorityOf(voters_.size());
    for (const MemberId& voter : voters_) {
      if (voter == victim.id() || left == 0) continue;
      --left;
      const size_t other = world_.Named(voter).number();
      world_.network.Cut(victim.number(), other, kResumeWithin + kWatch, false);
      world_.network.Cut(other, victim.number(), kResumeWithin + kWatch, false);
    }
  }

  void LoseEntriesBetweenSites(const Member& victim) {
    const size_t minority = voters_.size() - raft::MajorityOf(voters_.size());
    site_ = {victim.id()};
    for (const MemberId& voter : voters_) {
      if (site_.size() < minority) site_.insert(voter);
    }
    for (const MemberId& inside : site_) {
      for (const MemberId& outside : voters_) {
        if (site_.contains(outside)) continue;
        world_.network.LoseEntriesBetween(world_.Named(inside).number(),
                                          world_.Named(outside).number(), kResumeWithin + kWatch);
      }
    }
  }

  void ExpectSetGoesOn(Trouble trouble, const Member& victim) {
    const bool led = Leader().id() == victim.id();
    const Term before = Leader().node().term();
    WriteFor(kResumeWithin - kSecond);
    const Position stalled_at = world_.oracle.committed();
    WriteFor(kSecond);
    Require(clients_.acknowledged() > stalled_at, "P5: writes did not resume within 5 s");
    const Term term = Leader().node().term();
    Require(led || term == before, "P5: trouble on follower {} caused an election", victim.id());
    WriteFor(kWatch - kWriteEvery);
    Require(Leader().node().term() == term, "P5: the set did not keep its new leader");
    Require(Leader().id() != victim.id(), "P5: {} leads, and makes no progress", victim.id());
    const bool victim_stuck =
        trouble != Trouble::kEntriesLost && trouble != Trouble::kEntriesLostBetweenSites;
    // A laggard compares itself with a majority, which the rest must make without the victim.
    const bool laggard_can_tell = voters_.size() - 2 >= raft::MajorityOf(voters_.size());
    for (const MemberId& voter : voters_) {
      if (voter == laggard_ && !laggard_can_tell) continue;
      if (site_.contains(voter)) continue;  // It may keep up by copying stores.
      const bool stuck = voter == laggard_ || (voter == victim.id() && victim_stuck);
      Require(Healthy(voter) != stuck, "P5: the health of {} is misjudged", voter);
    }
    world_.coverage.Count(led ? Outcome::kStuckLeaderReplaced : Outcome::kStuckFollowerLeftOut);
  }

  void ExpectNoChange() {
    const Term term = Leader().node().term();
    WriteFor(kResumeWithin + kWatch - kWriteEvery);
    Require(Leader().node().term() == term, "P5: a set that is slow everywhere lost its leader");
    for (const MemberId& voter : voters_) {
      Require(Healthy(voter) != (voter == Leader().id()), "P5: the health of {} is misjudged",
              voter);
    }
  }

  // To every member that takes itself for the leader.
  void WriteFor(Micros duration) {
    for (Micros spent = 0; spent < duration; spent += kWriteEvery) {
      for (const MemberId& voter : voters_) {
        Process& process = *world_.Named(voter).process();
        clients_.Write(process, {});
        process.Wake();
      }
      world_.scheduler.RunFor(kWriteEvery);
    }
  }

  bool Healthy(const MemberId& id) const {
    return world_.Named(id).process()->node().health() == raft::Health::kHealthy;
  }

  // Of the highest term.
  Process& Leader() const {
    Process* leader = nullptr;
    for (const MemberId& voter : voters_) {
      Process* process = world_.Named(voter).process();
      if (process->node().role() != raft::Role::kLeader) continue;
      if (leader == nullptr || process->node().term() > leader->node().term()) leader = process;
    }
    Require(leader != nullptr, "P5: the set has no leader");
    return *leader;
  }

  World& world_;
  Clients& clients_;
  const std::vector<MemberId> voters_ = world_.oracle.config().Voters();
  MemberId laggard_;
  std::set<MemberId> site_;
};

}  // namespace

void CheckLiveness(World& world, Clients& clients) { Trial(world, clients).Run(); }

}  // namespace underway::sim
