// The entries of some targets at one step, kept so that they outlive a crash: a directory of hard
// links to their tables and column files, and a list of those. A DocumentSource reads it.
//
// Invariant: the list is written last, so a snapshot that opens is whole. It takes disk space only
// for tables that compactions have since replaced. It does not travel with a copy of the store.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ranges.h"
#include "engine/pinned_family.h"
#include "store/columns/files.h"
#include "store/store.h"

namespace underway::store {

// A collection has at most one for each use.
class DurableSnapshot {
 public:
  enum class Use : uint8_t {
    kComparison,
    kReleased,  // The only copy of its documents, without column files. See Deferral.
  };
  struct Table {
    Prefix target;
    int level = 0;
    std::string file;
    uint64_t bytes = 0;
    std::string smallest_key, largest_key;
  };

  // As of a step no earlier than the last that has returned. It replaces the collection's last.
  static std::unique_ptr<DurableSnapshot> Take(Store& store, catalog::CollectionId collection,
                                               std::span<const Prefix> targets);
  // Null if there is none, or a part of it is missing or damaged.
  static std::unique_ptr<DurableSnapshot> Open(Store& store, catalog::CollectionId collection);
  // Likewise, but only the tables that hold the keys of these documents count. It throws if the
  // disk fails.
  static std::unique_ptr<DurableSnapshot> OpenReleased(Store& store,
                                                       catalog::CollectionId collection,
                                                       const RangeSet& keys);
  // The collections that have one, whole or not.
  static std::vector<catalog::CollectionId> List(Store& store, Use use = Use::kComparison);
  // Of its bytes, the share that only it keeps on the disk.
  static double OwnShare(Store& store, catalog::CollectionId collection);
  // Of the tables that comparisons keep and the store still uses. It leaves out what it cannot see.
  static uint64_t SharedBytes(const Database& database);
  // Nothing may be reading it.
  static void Remove(Store& store, catalog::CollectionId collection, Use use = Use::kComparison);

  // Its reader's record of its progress, which is durable on return. None if it is damaged.
  void SetNote(std::string_view note);
  std::optional<std::string> Note() const;
  // Durably leaves only the note, and no entries.
  void ReleaseTables();
  // Readers then leave out the target's tables with numbers up to this one.
  void Ignore(Prefix target, uint64_t last_table);
  // Unlinks the tables that hold none of these documents.
  void KeepOnly(const RangeSet& keys);

 private:
  friend class DocumentSource;

  DurableSnapshot(std::shared_ptr<Database> database, const std::filesystem::path& directory);

  // The target's tables, as RocksDB would list them.
  engine::PinnedFamily TablesOf(Prefix target) const;
  void Link(std::span<const Prefix> targets);
  void WriteList();
  void ParseList(std::string_view list);
  void ForgetOthers(const RangeSet& keys);

  const std::shared_ptr<Database> database_;
  engine::Files files_;
  ColumnFiles columns_;
  std::vector<Table> tables_;  // Of each target: by level, and in level 0 the newest first.
};

}  // namespace underway::store
