#include "sim/clients.h"

#include <algorithm>

namespace underway::sim {
namespace {

constexpr Micros kAdministerEvery = 700 * kMilli;
constexpr Micros kStatementEvery = 2 * kSecond;

}  // namespace

Process* AnyLeader(World& world) {
  const size_t first = world.random.Below(world.members.size());
  for (size_t i = 0; i < world.members.size(); ++i) {
    Process* process = world.members[(first + i) % world.members.size()]->running();
    if (process != nullptr && process->node().role() == raft::Role::kLeader) return process;
  }
  return nullptr;
}

Clients::Clients(World& world) : world_(world) { Next(); }

void Clients::Next() {
  if (stopped_) return;
  Random& random = world_.random;
  const Micros gap = world_.settings.request_gap;
  world_.scheduler.After(random.Below(2 * gap), [this] { Next(); });

  const uint64_t choice = random.Below(100);
  Process* process = choice < 65 ? AnyLeader(world_)
                                 : world_.members[random.Below(world_.members.size())]->running();
  if (process == nullptr) return;
  if (choice < 40) {
    for (uint64_t left = random.In(1, 3); left > 0; --left) Write(*process, RandomPut());
  } else if (choice < 80) {
    LeaderRead(*process);
  } else {
    SessionRead(*process);
  }
  if (random.Below(kAdministerEvery) < gap) Administer(*process);
  if (random.Below(kStatementEvery) < gap) process->statements().Start();
  process->Wake();
}

Put Clients::RandomPut() {
  const auto below = [&](size_t limit) { return static_cast<uint8_t>(world_.random.Below(limit)); };
  return {below(kCollections), below(kDocuments), below(kFields), below(kValues), ++serial_};
}

// Mostly for a value that some document has now.
Put Clients::RandomQuery() {
  Put query = RandomPut();
  if (world_.random.Percent(70)) {
    query.value = world_.oracle.latest().data[query.collection][query.document][query.field];
  }
  return query;
}

void Clients::Write(Process& process, const Put& put) {
  const Position floor = world_.oracle.committed();
  process.service().Write(put, [this, floor, &session = AnySession()](Position position) {
    Require(position > floor, "P1: a write was placed at {}, before earlier commit {}", position,
            floor);
    session = std::max(session, position);
    acknowledged_ = std::max(acknowledged_, position);
  });
}

// It must see whatever any member knew to be committed, which includes all that was acknowledged.
void Clients::LeaderRead(Process& process) {
  const Position floor = world_.oracle.committed();
  process.service().LeaderRead(RandomQuery(), [this, floor](Position position) {
    Require(position >= floor, "P3: a leader read saw {} after {} had committed", position, floor);
    read_linearizably_ = std::max(read_linearizably_, position);
  });
}

void Clients::SessionRead(Process& process) {
  Position& session = AnySession();
  process.service().SessionRead(RandomQuery(), session, [floor = session, &session](Position seen) {
    Require(seen >= floor, "P3: a session saw {} after {}", seen, floor);
    session = std::max(session, seen);
  });
}

void Clients::Administer(Process& process) {
  Random& random = world_.random;
  Service& service = process.service();
  const catalog::Catalog& catalog = *process.store().catalog;
  const std::string ns = Namespace(random.Below(kCollections));
  const catalog::Collection* collection = catalog.Find(ns);
  const catalog::IndexSpec spec = SpecFor(random.Below(kFields), random.Percent(50));
  const catalog::Job* newest = nullptr;
  for (const auto& [id, job] : catalog.jobs) newest = &job;

  if (newest != nullptr && newest->running() && random.Percent(8)) {
    service.Change(catalog::AbortJob{newest->id});
  } else if (collection != nullptr && random.Percent(30)) {
    const catalog::Format other =
        collection->format.version == 1 ? catalog::Format{2, "f0"} : catalog::Format{};
    service.Change(catalog::StartMigration{ns, other});
  } else if (collection != nullptr && collection->FindIndex(spec.name) != nullptr) {
    if (random.Percent(30)) {
      service.Change(catalog::DropIndexes{ns, {spec.name}});
    } else if (random.Percent(60)) {
      service.Change(catalog::ReplaceIndex{ns, spec});
    }
  } else if (collection == nullptr && random.Percent(30)) {
    service.Change(catalog::StartBuild{ns, {SpecFor(0, false), SpecFor(1, spec.unique)}});
  } else {
    service.Change(catalog::StartBuild{ns, {spec}});
  }
}

}  // namespace underway::sim
