// Decides what a member does at start with the log and the store that it finds. They may be volumes
// of their own, so either may be missing, old, or of another set.
//
// Invariant: once the plan is carried out, the store's last entry is in the log or is its base. The
// member counts as verified only if the crash mark shows that the log holds all that it ever
// acknowledged. Any other disk becomes an old or empty one, which consensus knows how to catch up.
//
// No I/O, so the simulator runs it too. recovery.cc gathers the facts and carries the plan out.
#pragma once

#include <optional>

#include "base/history.h"
#include "log/mark.h"
#include "raft/effects.h"
#include "raft/log_index.h"

namespace underway::replica {

struct StoreFacts {
  Position position = 0;
  History history;  // Of the entry at that position.
  // The store saved its history with its position. Otherwise a release before 0.6.0 applied that
  // entry, and `history` is as much as that release noted.
  bool stamped = false;
};

struct LogFacts {
  bool exists = false;
  raft::HardState state;
  raft::LogIndex index;
  log::Mark::Value end;         // What a mark of its last frame would hold.
  bool lost_tail = false;       // Damage has cost its end.
  bool noted_behind = false;    // See RecoveryPlan::note_behind.
  bool of_other_store = false;  // By the notes of a release before 0.6.0. See old_notes.h.

  bool has_held_entries() const { return lost_tail || index.last().term != 0; }
};

struct RecoveryFacts {
  StoreFacts store;
  LogFacts log;
  std::optional<LogFacts> kept;  // See kept_log.h. It is not needed if `log` has held entries.
  std::optional<log::Mark::Value> mark;
  bool crashed_here = false;  // The run that left the mark was in this directory, and did not stop.
  bool has_had_log = false;   // By the files outside the log and the store.
  uint64_t directory_set_id = 0;  // Likewise. Zero if unknown.
  bool restoring = false;         // The store is a backup that no set has run on.
  size_t seeds = 0;               // How many members `--members` names.
};

// The steps are in the order in which they must become durable.
struct RecoveryPlan {
  enum class SetAside : uint8_t { kNo, kUntilCaughtUp, kForTheOperator };

  bool put_kept_back = false;  // The rest is then about that log.
  bool remove_kept = false;
  // The only voter's log falls short of the mark, which is about to be removed. Remember that.
  bool note_behind = false;
  bool verified = false;  // If not, remove the mark.
  bool keep_log = false;
  SetAside set_log_aside = SetAside::kNo;
  bool apply_log = false;  // All of it. A lone voter has committed whatever its log holds.
  bool reset_log = false;  // To FreshBase. Otherwise it goes on.
  raft::HardState state;   // Of the log, either way.

  // What to tell the operator.
  bool behind_mark = false;
  bool lost_only_copy = false;  // No other member has the writes that are missing.
  bool lost_log = false;
  bool misfit = false;
};

// Whether the log can go on from the store.
bool Fits(const StoreFacts& store, const LogFacts& log);

RecoveryPlan PlanRecovery(const RecoveryFacts& facts);

// Of a log that begins on `store`. See raft::Config::base_id.
raft::LogBase FreshBase(const StoreFacts& store, uint64_t base_id);

}  // namespace underway::replica
