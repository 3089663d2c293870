// Makes a short build durable without a flush, which would cost as much as the build.
//
// The tables that a build ingests hold exactly the index of the position at which it froze its side
// buffer. They outlive a crash, and the log has every later change. So a small file that names the
// tables and that position is enough: when replay reaches it, the indexes are complete again.
//
// Invariant: the file is replaced only once a flush has covered the build that it names. It is
// never used on another history than its own. Thread-safe.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "base/types.h"
#include "engine/files.h"
#include "store/layout.h"

namespace underway::store {

class Step;
class Store;

class FinishedIndexes {
 public:
  explicit FinishedIndexes(Store& store) : store_(store) {}

  // After the step that completed these targets, whose tables are exact at `frozen_at`. If it
  // returns false, only a barrier makes them durable.
  bool Save(catalog::CollectionId collection, std::span<const Prefix> targets, Position frozen_at);

  // The position that replay has yet to reach, or kMaxPosition. Until it has, no job may run.
  Position awaited() const { return awaited_; }
  // Apply calls it after the step that ends there.
  void Restore();
  // Apply calls it before each entry that may be the first of a term. After a forced change of
  // members, a history that differs begins with one.
  void OnTermStart(Position position);

 private:
  friend class Store;

  struct Saved {
    catalog::CollectionId collection = 0;
    Prefix documents;  // Of the copy that was indexed.
    Position position;
    std::map<Prefix, catalog::IndexId> indexes;
  };

  // For a generation, before its first step. Gives up the tables that a crash left to no index.
  void Open(rocksdb::Env& env, const std::filesystem::path& directory, uint32_t next_prefix);
  static std::string Encode(const Saved& saved);
  static Saved Decode(std::string_view bytes);
  void Restore(Step& step, Prefix prefix, catalog::IndexId index) const;

  Store& store_;
  std::atomic<Position> awaited_ = kMaxPosition;
  std::atomic<Position> term_start_;

  std::mutex mutex_;
  std::optional<engine::Files> directory_;
  Saved saved_;          // As it was found.
  uint64_t ticket_ = 0;  // Of the step that the file stands in for.
};

}  // namespace underway::store
