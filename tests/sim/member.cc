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
  if (process_) return;
  if (mark != disk.mark) mark.reset();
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
      raft::Options{.self = id_,
                    .seeds = std::move(seeds),
                    .random_seed = world_.random.Next(),
                    .limits = settings.limits},
      raft::Recovered{.state = disk.state,
                      .log = disk.Index(),
                      .applied = disk.store.position,
                      .nonce = mark ? mark->nonce : world_.random.Next() | 1,
                      .verified = mark.has_value()});
}

void Member::Crash() {
  if (!process_) return;
  process_->SpillUnsyncedWrites();
  process_.reset();
  ++boot_;
  paused_ = false;
  backlog_.clear();
  if (boot_ % 2 == 0) return;  // As after a power cut, no connection is closed.
  for (const auto& other : world_.members) {
    other->After(kMilli, [this, &other = *other] {
      if (other.process_) other.process_->node().OnPeerClosed(id_);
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
