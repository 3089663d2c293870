// What a member's directory holds durably. It is a value, so a backup is a copy.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "raft/options.h"
#include "replica/recovery_plan.h"
#include "sim/store.h"

namespace underway::sim {

// Names a state of the log: the boot that last synced it, and a count of syncs.
struct Mark {
  uint64_t nonce = 0;
  uint64_t syncs = 0;

  bool operator==(const Mark&) const = default;
};

// The folder `log`, which may be a volume of its own.
struct LogVolume {
  raft::HardState state;
  raft::LogBase base;
  std::vector<raft::Entry> entries;  // After the base.
  Mark mark;
  bool exists = false;
  bool lost_tail = false;
  std::shared_ptr<const LogVolume> kept;

  Position last() const { return base.point.position + entries.size(); }
  std::optional<Term> TermAt(Position position) const;
  raft::LogPoint last_point() const { return {*TermAt(last()), last()}; }
  bool empty_log() const { return entries.empty() && base.point.term == 0; }

  std::vector<raft::Entry> Load(const raft::LoadRequest& request) const;
  void Trim(const raft::LogBase& to);
  void LoseEntriesAfter(Position position);
  raft::LogIndex Index() const;
};

struct Disk : LogVolume {
  Store store;  // As of the last barrier.
  bool restoring = false;
  bool has_had_log = false;
  uint64_t set_id = 0;

  LogVolume& log() { return *this; }
  // Writes the state and the first `count` entries.
  void Write(const raft::Write& write, size_t count);
  // These two stand for replica::Recover, around the shipped decision.
  replica::RecoveryPlan PlanRecovery(const std::optional<Mark>& crash_mark, size_t seeds) const;
  void Recover(const replica::RecoveryPlan& plan);
};

}  // namespace underway::sim
