// Runs the compactions that compaction_picker.h chooses for one family. Thread-safe.
//
// RocksDB still compacts long runs of tombstones there, and level 0 should it get very high. It
// checks each of these plans against its own work, so one that is out of date only fails.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "base/pool.h"
#include "engine/compaction_picker.h"
#include "runtime/resources.h"

namespace underway::engine {

class Compactor {
 public:
  struct Hooks {
    std::function<CompactionLimits()> limits;
    std::function<bool()> begin = [] { return true; };  // False calls a compaction off.
    std::function<void()> end = [] {};                  // After it. RocksDB tells no listener.
    runtime::Scheduler* scheduler = nullptr;
  };

  // It uses one of the threads while that keeps up.
  Compactor(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, int threads, Hooks hooks);

  // When the family's tables have changed, and now and then to try again what has failed.
  void Wake();
  // Before that, if a flush has brought overlays. They can make a short level 0 due.
  void NoteOverlays() { new_overlays_ = true; }
  // Between ingests above other tables. Runs PickWayForIngests' plans on the calling thread. False
  // if level 0 is still high and being compacted, so that more tables could stall writes.
  bool MakeWayForIngests();
  // Once RocksDB's background work has been cancelled.
  void Stop() { threads_.Stop(); }

  bool idle() const { return awake_ == 0; }
  uint64_t debt_bytes() const { return debt_bytes_; }
  // Level 0 was due at the last look, but a merge among its newer tables held some of them.
  bool awaits_level0() const { return awaits_level0_; }

 private:
  // Returns whether it has compacted anything.
  bool CompactOnce();
  Levels List() const;
  bool Run(const CompactionPlan& plan, int threads);

  rocksdb::DB& db_;
  rocksdb::ColumnFamilyHandle* const family_;
  const Hooks hooks_;
  std::atomic<bool> woken_ = false;
  std::atomic<bool> new_overlays_ = false;
  std::atomic<int> awake_ = 0;
  std::atomic<uint64_t> debt_bytes_ = 0;
  std::atomic<bool> awaits_level0_ = false;
  std::mutex mutex_;
  std::set<std::string> claimed_;  // By plans, of which RocksDB may not have heard yet.
  std::optional<int> settled_at_;  // The tables beneath level 0, if nothing was due last time.
  Pool threads_;
};

}  // namespace underway::engine
