// A member that a forced set left out may hold acknowledged writes that the set lacks. Before the
// set's leader overwrites them, this saves the member's data, as a backup that can be restored.
// It does so too for a survivor without a log, which cannot compare its entries with the leader's.
#pragma once

#include <atomic>
#include <set>
#include <string>

#include "replica/copy/checkpoints.h"

namespace underway::replica {

class LostWrites {
 public:
  LostWrites(Resources& resources, Checkpoints& checkpoints, const History& store_history)
      : resources_(resources), checkpoints_(checkpoints), store_history_(store_history) {}

  // On the consensus thread. False for a message that must be dropped until the data is saved.
  bool Admits(const raft::Message& message);
  // Likewise, for a restored store that cannot be told from the set's. True once it is saved.
  bool SaveRestored();

 private:
  bool OrdersOtherHistory(const raft::Message& message);
  bool AdmitsWithoutLog(const raft::Message& message);
  void SaveWithoutLog();
  void Save(raft::LogPoint last, uint64_t epoch, const std::string& loss);

  Resources& resources_;
  Checkpoints& checkpoints_;
  const History store_history_;              // At start.
  std::atomic<uint64_t> settled_epoch_ = 0;  // No leader up to this one makes it lose anything.
  std::atomic<Position> saved_through_;      // Where the log ended when it was last saved.
  std::atomic<bool> saving_ = false;
  std::atomic<bool> saved_restored_ = false;
  std::atomic<bool> saved_without_log_ = false;
  // The nonces of forced candidates that have no log either, and a store that is no further behind.
  std::set<uint64_t> fuller_stores_;
};

}  // namespace underway::replica
