// One boot of a member: drives the shipped raft::Node against the simulated disk and network.
#pragma once

#include <deque>
#include <vector>

#include "raft/node.h"
#include "raft/routes.h"
#include "sim/jobs.h"
#include "sim/member.h"
#include "sim/service.h"

namespace underway::sim {

class Process {
 public:
  Process(World& world, Member& member, raft::Options options, raft::Recovered recovered);

  World& world() const { return world_; }
  Member& member() const { return member_; }
  const MemberId& id() const { return member_.id(); }
  raft::Node& node() { return node_; }
  raft::Routes& routes() { return routes_; }
  Store& store() { return store_; }
  Service& service() { return service_; }
  Jobs& jobs() { return jobs_; }
  Statements& statements() { return statements_; }
  // Leads, with its term's first entry applied.
  bool leading() const { return node_.serves_as_leader() && store_.position >= node_.term_start(); }
  // This boot may answer only from a store that holds at least this.
  Position must_hold() const { return must_hold_; }

  void Step(const MemberId& from, raft::Message message);
  // Takes the node's effects, now or after more events have joined the batch.
  void Wake();
  // Makes the store durable, unless it is ahead of the log.
  void Barrier();
  void SpillUnsyncedWrites();

 private:
  void Tick();
  void TickRoutes();
  void Pump();
  void Observe();
  void CheckNoRivalCanWin() const;
  void CheckPromise(const raft::Outgoing& outgoing);
  void Perform(raft::Effects& effects);
  Micros TimeUntil(Micros time) const;
  void ScheduleSync();
  void Sync(size_t writes);
  void Apply();
  void Trim();
  void FetchSnapshot(const raft::SnapshotNeed& need);
  void Install(Disk copy);

  World& world_;
  Member& member_;
  uint64_t nonce_;
  const Position must_hold_;
  const Micros tick_interval_;
  raft::Node node_;
  raft::Routes routes_{member_.id()};
  Store store_;
  Service service_;
  Jobs jobs_;
  Statements statements_{*this};

  raft::Effects effects_;
  bool pump_scheduled_ = false;
  std::deque<raft::Write> unsynced_;
  bool syncing_ = false;
  std::vector<raft::Entry> unapplied_;
  bool installing_ = false;
  Term led_term_ = 0;
  Position seen_commit_;
  Position equipped_at_ = 0;
  uint64_t seen_config_ = 0;
};

}  // namespace underway::sim
