#include "sim/slow_majority.h"

#include <map>

#include "raft/quorum.h"
#include "replica/better_leader.h"

namespace underway::sim {
namespace {

constexpr Micros kCalm = 13 * kSecond;  // A leader's back-off from earlier faults ends.
constexpr Micros kResumeWithin = 5 * kSecond;
constexpr Micros kWatch = 8 * kSecond;
constexpr int kManyRounds = 5;
// As in the server.
constexpr uint64_t kGossipTicks = 4;
constexpr Micros kGossipEvery = 200 * kMilli;
constexpr Micros kGossipTimeout = 2 * kSecond;

class Trial {
 public:
  Trial(World& world, Clients& clients) : world_(world), clients_(clients) {}

  void Run() {
    world_.scheduler.RunFor(kCalm);
    if (voters_.size() < 3) return;
    const bool everywhere = world_.random.Percent(30);
    // What the members remember of one round must not hold up the next.
    for (int left = world_.random.Percent(10) ? kManyRounds : 1; left > 0; --left) {
      Round(everywhere);
      if (left > 1) RunFor(kResumeWithin);
    }
  }

 private:
  void Round(bool everywhere) {
    Term term = Leader().node().term();
    Begin(everywhere);
    RunFor(kResumeWithin);
    if (!everywhere) {
      Require(Leader().node().term() > term, "P5: a leader with a slow majority stayed");
      term = Leader().node().term();
      world_.coverage.Count(Outcome::kSlowMajorityLeft);
    }
    RunFor(kWatch);
    Require(Leader().node().term() == term, "P5: a leader left, though nobody could do better");
    for (const auto& member : world_.members) member->sync_delay = 0;
    world_.network.Heal();
  }

  void Begin(bool everywhere) {
    world_.Trace("FAULT slow majority, everywhere={}", everywhere);
    cut_at_ = world_.scheduler.now();
    // A successor's first commit can take three slow syncs. If those outlast a shortened timeout,
    // the disk is stuck, which is the liveness trial's subject.
    const bool hasty = world_.settings.limits.stall_ticks < raft::Limits().stall_ticks;
    const Micros delay = (hasty ? 120 : world_.random.In(200, 900)) * kMilli;
    std::vector<Member*> kept{&Leader().member()};
    for (const MemberId& voter : voters_) {
      Member& member = world_.Named(voter);
      // Several in a row can outlast an election timeout, and a successor then rightly yields.
      member.apply_hiccups = false;
      if (everywhere) member.sync_delay = delay;
      if (&member == kept[0]) continue;
      if (kept.size() < raft::MajorityOf(voters_.size())) {
        kept.push_back(&member);
      } else {
        world_.network.Cut(kept[0]->number(), member.number(), kResumeWithin + kWatch, false);
        world_.network.Cut(member.number(), kept[0]->number(), kResumeWithin + kWatch, false);
      }
    }
    // A fast follower is left, since a slow one takes its time to be elected.
    kept[kept.size() == 2 ? 0 : world_.random.Below(kept.size())]->sync_delay = delay;
  }

  void RunFor(Micros duration) {
    for (Micros spent = 0; spent < duration; spent += kGossipEvery, ticks_ += kGossipTicks) {
      for (const MemberId& voter : voters_) {
        Process& process = *world_.Named(voter).process();
        const auto needs_copy = [&](const replica::MemberStatus& member) {
          return member.durable < process.node().log().base().position;
        };
        const auto lags = [](const replica::MemberStatus&) { return false; };
        const auto faster =
            watches_[voter].Look(Gossip(process), ticks_, {needs_copy, lags, needs_copy});
        if (faster) process.node().YieldTo(*faster);
        clients_.Write(process, {});
        process.Wake();
      }
      world_.scheduler.RunFor(kGossipEvery);
    }
  }

  // What the server's gossip would have told this member.
  replica::Status Gossip(Process& process) const {
    using replica::State;
    replica::Status status{.self = process.id(),
                           .state = process.leading() ? State::kPrimary : State::kSecondary,
                           .leader = process.node().leader()};
    for (const MemberId& voter : voters_) {
      const Micros sync = world_.Named(voter).sync_delay + world_.settings.sync_time;
      const raft::Status node = world_.Named(voter).process()->node().status();
      replica::MemberStatus member{.id = voter,
                                   .reachable = Hears(status.self, voter),
                                   .state = node.installing ? State::kCopying : State::kSecondary,
                                   .durable = node.durable,
                                   .sync_time = std::chrono::milliseconds(sync / kMilli)};
      for (const MemberId& other : voters_) {
        if (!Hears(voter, other)) member.unheard.push_back(other);
      }
      status.members.push_back(std::move(member));
    }
    return status;
  }

  bool Hears(const MemberId& member, const MemberId& other) const {
    return world_.scheduler.now() < cut_at_ + kGossipTimeout ||
           world_.network.Reaches(world_.Named(other).number(), world_.Named(member).number());
  }

  Process& Leader() const {
    Process* leader = AnyLeader(world_);
    Require(leader != nullptr, "P5: the set has no leader");
    return *leader;
  }

  World& world_;
  Clients& clients_;
  const std::vector<MemberId> voters_ = world_.oracle.config().Voters();
  std::map<MemberId, replica::SlowMajorityWatch> watches_;
  Micros cut_at_ = 0;
  uint64_t ticks_ = 0;
};

}  // namespace

void CheckSlowMajority(World& world, Clients& clients) { Trial(world, clients).Run(); }

}  // namespace underway::sim
