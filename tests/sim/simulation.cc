#include "sim/simulation.h"

#include <algorithm>
#include <array>

#include "sim/clients.h"
#include "sim/clocks.h"
#include "sim/leadership.h"
#include "sim/liveness.h"
#include "sim/membership.h"
#include "sim/nemesis.h"
#include "sim/operator.h"

namespace underway::sim {
namespace {

constexpr std::array<size_t, 4> kSetSizes{3, 5, 6, 7};
constexpr Micros kConvergeWithin = 90 * kSecond;
constexpr uint64_t kLivenessPercent = 40;
constexpr uint64_t kLeadershipPercent = 60;  // Of the rest.
constexpr uint64_t kDisasterPercent = 40;    // Of the sets whose members never change.
constexpr uint64_t kChangesPercent = 50;     // Of those without a disaster.
constexpr Micros kSwapsLast = 5 * kSecond;
constexpr Micros kLookEvery = 200 * kMilli;

// Says what keeps the set from being settled, or nothing.
std::string Unsettled(World& world, const Clients& clients, Position healed_at) {
  Process* leader = AnyLeader(world);
  if (leader == nullptr || !leader->leading()) return "no leader";
  if (clients.acknowledged() <= healed_at) return "no write is acknowledged";
  if (clients.read_linearizably() <= healed_at) return "no leader read is answered";
  const raft::Status status = leader->node().status();
  if (status.last.position < world.oracle.committed()) return "the leader is deposed";
  for (const raft::MemberStatus& member : status.members) {
    Process& process = *world.Named(member.id).process();
    if (!process.node().readable()) return member.id + " is not verified";
    if (process.store().position != status.last.position) return member.id + " is behind";
    if (!process.jobs().idle()) return member.id + " has unfinished jobs";
    if (member.voting == raft::VotingRole::kJoining && member.held_back.empty()) {
      return member.id + " is not promoted";
    }
  }
  if (leader->store().rows.through) return "a large statement is half done";
  if (!leader->store().catalog->retiring.empty()) return "a replaced index is not forgotten";
  const auto& jobs = leader->store().catalog->jobs;
  const bool running = std::ranges::any_of(jobs, [](const auto& j) { return j.second.running(); });
  return running ? "a job is running" : "";
}

void Converge(World& world, Clients& clients) {
  const Position healed_at = world.oracle.committed();
  const Micros deadline = world.scheduler.now() + kConvergeWithin;
  for (;;) {
    world.scheduler.RunFor(kLookEvery);
    const std::string why = Unsettled(world, clients, healed_at);
    if (why.empty()) break;
    Require(world.scheduler.now() < deadline, "P5: the healed set did not converge: {}", why);
    Process* leader = AnyLeader(world);
    if (leader == nullptr) continue;
    if (clients.acknowledged() <= healed_at) clients.Write(*leader, {});
    clients.LeaderRead(*leader);
    leader->Wake();
  }
  const std::string catalog = catalog::Encode(*world.oracle.latest().catalog);
  for (const raft::ConfigMember& member : world.oracle.config().members) {
    const Store& store = world.Named(member.id).process()->store();
    world.oracle.CheckStore(member.id, store);
    Require(store.position >= clients.acknowledged(), "P1: {} lacks acknowledged writes",
            member.id);
    Require(catalog::Encode(*store.catalog) == catalog, "P4: {} has another catalog", member.id);
  }
}

// Volumes are swapped before the disaster and after it, when some are of the history that it undid.
void CheckDisaster(World& world) {
  Operator person(world);
  Clients earlier_clients(world);
  Nemesis earlier_nemesis(world);
  person.SwapVolumesFor(kSwapsLast, earlier_nemesis);
  earlier_nemesis.Heal();
  earlier_clients.Stop();
  world.random.Percent(30) ? person.Restore() : person.Force();

  Clients first_clients(world);
  first_clients.Stop();
  Converge(world, first_clients);
  Clients clients(world);
  Nemesis nemesis(world);
  person.SwapVolumesFor(kSwapsLast, nemesis);
  nemesis.Heal();
  clients.Stop();
  Converge(world, clients);
}

}  // namespace

Result Simulate(uint64_t seed, size_t voters, bool trace) {
  World world(seed, voters != 0 ? voters : kSetSizes[seed % kSetSizes.size()], trace);
  Result result;
  try {
    result.digest = CheckClocks(seed, world.coverage, trace);
    for (const auto& member : world.members) member->Start();
    Clients clients(world);
    Nemesis nemesis(world);
    world.scheduler.RunFor(world.settings.duration);
    nemesis.Heal();
    clients.Stop();
    Converge(world, clients);
    ResetPriorities(world);
    if (world.random.Percent(kLivenessPercent)) {
      CheckLiveness(world, clients);
      Converge(world, clients);
    } else if (world.random.Percent(kLeadershipPercent)) {
      world.random.OneOf({CheckPartialPartition, CheckPartialPartition, CheckQuickFailover,
                          CheckPriorities})(world, clients);
      Converge(world, clients);
    }
    const Settings& settings = world.settings;
    if (settings.members == settings.voters && world.random.Percent(kDisasterPercent)) {
      CheckDisaster(world);
    } else if (world.random.Percent(kChangesPercent)) {
      CheckChangesOfMembers(world, clients);
    }
  } catch (const std::exception& failure) {
    result.violation = failure.what();
  }
  result.digest ^= world.scheduler.digest();
  result.coverage = world.coverage;
  return result;
}

}  // namespace underway::sim
