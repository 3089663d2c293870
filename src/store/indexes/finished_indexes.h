// Makes a short build durable without a flush, which would cost as much as the build.
//
// The tables that a build ingests hold exactly the index of the position at which it froze its side
// buffer. They outlive a crash, and the log has every later change. So a small file that names the
// tables and that position is enough: when replay reaches it, the indexes are complete again.
//
// Invariant: a build leaves the file only once a flush has covered it. The file is never used on
// another history than its own, or on a store that has lost its tables. Thread-safe.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "engine/files.h"
#include "store/files/witness.h"
#include "store/layout.h"

namespace underway::store {

class Step;
class Store;

class FinishedIndexes {
 public:
  explicit FinishedIndexes(Store& store) : store_(store) {}

  // After the step that completed these targets, whose tables are exact at `frozen_at`. If it
  // returns false, only a barrier makes them durable. There is no witness if there is no table.
  bool Save(catalog::CollectionId collection, std::span<const Prefix> targets, Position frozen_at,
            std::optional<Witness> witness);

  // The first position that replay has yet to reach, or kMaxPosition. Until it has, no job may run.
  Position awaited() const { return awaited_; }
  // Apply calls it after the step that ends there.
  void Restore();
  // Apply calls it before each entry that may be the first of a term. After a forced change of
  // members, a history that differs begins with one.
  void OnTermStart(Position position);
  Position term_start() const { return term_start_; }

 private:
  friend class Store;

  struct Saved {
    catalog::CollectionId collection = 0;
    Prefix documents;  // Of the copy that was indexed.
    Position position;
    std::map<Prefix, catalog::IndexId> indexes;
    std::optional<Witness> witness;
    bool unproven = false;  // Release 0.4.1 named no witness, so the entries must be counted.
    std::optional<uint64_t> ticket;  // Of the step that completed them. None until replay has.
  };

  // For a generation, before its first step. Gives up the tables that a crash left to no index,
  // and the indexes that are stale.
  void Open(rocksdb::Env& env, const std::filesystem::path& directory, uint32_t next_prefix);
  static std::vector<Saved> Decode(std::string_view bytes, bool unproven);
  static bool HasTables(const Snapshot& snapshot, const Saved& saved);
  // These need the lock.
  void Write();
  void RestoreThrough(Position position);
  static void Restore(Step& step, const Saved& saved, Prefix prefix, catalog::IndexId index);

  Store& store_;
  std::atomic<Position> awaited_ = kMaxPosition;
  std::atomic<Position> term_start_;

  std::mutex mutex_;
  std::optional<engine::Files> directory_;
  std::vector<Saved> saved_;
};

}  // namespace underway::store
