// What all parts of one run share. Each seed draws its own settings, so that what is rare in one
// run is common in another.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "raft/options.h"
#include "sim/coverage.h"
#include "sim/network.h"
#include "sim/oracle.h"
#include "sim/scheduler.h"

namespace underway::sim {

class Member;

struct Settings {
  static Settings Draw(Random& random, size_t voters);

  size_t voters = 0;         // At founding.
  size_t members = 0;        // With the spares, which may be added.
  size_t fewest_voters = 0;  // Stale disks are kept to a minority of this.
  // The set is founded small and grows to `members`. Stale disks are a minority of its size then.
  bool grows = false;
  raft::Limits limits;
  Position backup_position = 0;  // If nonzero, the set is founded from a backup.
  uint64_t retention = 0;        // Entries kept behind the store.
  Micros sync_time = 0;
  Micros request_gap = 0;
  Micros fault_gap = 0;
  Micros duration = 0;
  // Leaders are cut off and linger, and members with stale disks come back on their side.
  bool unique_indexes = false;  // Empty members copy, and joiners take a while to be equipped.
  uint64_t backlog_limit = 0;   // Committed entries that wait for a follower's apply.
  bool split_brain = false;
  bool priorities = false;      // They change in place of half the handovers.
  uint64_t ambush_percent = 0;  // The chance of a fault right after a milestone.
  Weather weather;
};

struct World {
  World(uint64_t seed, size_t voters, bool trace);
  ~World();

  Member& Named(const MemberId& id) const { return *members[id[0] - 'a']; }
  template <class... Args>
  void Trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (!tracing) return;
    fmt::print("{:10.6f} {}\n", static_cast<double>(scheduler.now()) / kSecond,
               fmt::format(format, std::forward<Args>(args)...));
  }

  // A member has just voted, won, been verified or logged a configuration.
  std::function<void(Member&)> on_milestone;

  const bool tracing;
  Random random;
  const Settings settings;
  Scheduler scheduler;
  Coverage coverage;
  Oracle oracle;
  Network network;
  std::set<uint64_t> former_sets;                // Those that a restore or a force has replaced.
  std::vector<std::unique_ptr<Member>> members;  // Named "a", "b" and so on.
};

}  // namespace underway::sim
