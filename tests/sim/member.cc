#include "sim/member.h"

#include <utility>

#include "sim/process.h"

namespace underway::sim {

Member::Member(World& world, size_t number, Disk first_disk)
    : disk(std::move(first_disk)),
      // Spares name everyone; founders name each other.
      named(number < world.settings.voters ? world.settings.voters : world.settings.members),
      world_(world),
      number_(number),
      id_(1, static_cast<char>('a' + number)) {}

Member::~Member() = default;

void Member::Start() {
  if (process_ || switched_off) return;
  const replica::RecoveryPlan plan = disk.PlanRecovery(mark, named);
  disk.Recover(plan);
  if (plan.misfit) world_.coverage.Count(Outcome::kMisfitFound);
  if (plan.put_kept_back) world_.coverage.Count(Outcome::kKeptLogPutBack);
  if (!plan.verified) mark.reset();
  // A log and a store of another set make a member of that set, until the operator empties it.
  if (world_.former_sets.contains(disk.Index().config().set_id)) disk = {};
  disk.mark.nonce = mark ? mark->nonce : world_.random.Next() | 1;
  if (mark) world_.coverage.Count(Outcome::kMarkAccepted);
  // A start syncs the log, whose tail may hold writes that the crash left unsynced.
  ++disk.mark.syncs;
  if (mark) mark = disk.mark;
  const Settings& settings = world_.settings;
  std::vector<MemberId> seeds;
  seeds.reserve(named);
  for (size_t i = 0; i < std::min(named, raft::kMaxVoters); ++i) {
    seeds.push_back(world_.members[i]->id());
  }
  world_.Trace("{} starts with log {}..{}, store {}, mark {}", id_, disk.base.point.position,
               disk.last(), disk.store.position, mark.has_value());
  process_ = std::make_unique<Process>(
      world_, *this,
      raft::Options{
          .self = id_,
          .seeds = std::move(seeds),
          .random_seed = world_.random.Next(),
          .limits = settings.limits,
          .applied_history_id = [this](Position at) { return process_->store().HistoryIdAt(at); }},
      raft::Recovered{.state = disk.state,
                      .log = disk.Index(),
                      .applied = disk.store.position,
                      .nonce = disk.mark.nonce,
                      .verified = mark.has_value()});
}

void Member::Crash() {
  if (!process_) return;
  End();
  if (boot_ % 2 != 0) CloseConnections();  // After a power cut, none is closed.
}

void Member::Kill() {
  End();
  // Behind the last heartbeats, as on one connection.
  world_.scheduler.After(world_.settings.weather.latency, [this] { CloseConnections(); });
}

void Member::End() {
  process_->SpillUnsyncedWrites();
  process_.reset();
  ++boot_;
  paused_ = false;
  backlog_.clear();
}

void Member::CloseConnections() {
  for (const auto& other : world_.members) {
    other->After(kMilli, [this, &other = *other] {
      if (other.process_) other.process_->node().OnPeerClosed(id_);
    });
    other->After(world_.random.In(1, 20) * kMilli, [this, &other = *other] {
      if (!other.process_ || process_) return;
      other.process_->node().OnPeerRefused(id_);
      other.process_->Wake();
    });
  }
}

void Member::Resume() {
  paused_ = false;
  // Threads wake in no particular order.
  for (Scheduler::Action& action : std::exchange(backlog_, {})) {
    After(world_.random.Below(5 * kMilli), std::move(action));
  }
}

void Member::Receive(const MemberId& from, raft::Message message) {
  if (!process_) return;
  if (!paused_) return process_->Step(from, std::move(message));
  backlog_.emplace_back([this, &from, message = std::move(message)] { Receive(from, message); });
}

void Member::Suffer(Fault fault) {
  world_.coverage.Count(fault, process_ ? process_->jobs().phase() : Phase::kIdle);
}

}  // namespace underway::sim
