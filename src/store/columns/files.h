// Private to the store: the column files of one generation's tables of documents. Thread-safe.
//
// Invariant: nothing depends on them. Each is bound to the bytes of its table, and no failure to
// write, read or remove one reaches a caller. A table that lacks a good one is listed as uncovered.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "column/file.h"
#include "engine/files.h"
#include "runtime/disk_claims.h"
#include "store/columns/options.h"

namespace underway::store {

class ColumnFiles {
 public:
  struct Table {
    // Of a path that RocksDB reports.
    static Table At(const std::filesystem::path& path, uint64_t bytes) {
      return {path.stem(), bytes};
    }

    std::string name;  // Without its extension.
    uint64_t bytes = 0;
  };

  // `directory` holds the tables. Call it before RocksDB opens them, since it removes unfinished
  // files.
  ColumnFiles(rocksdb::Env& env, const std::filesystem::path& directory, ColumnOptions options,
              const runtime::DiskLedger& ledger);
  // Once RocksDB has removed the tables that a crash left unlisted.
  void RemoveOrphans();

  // Every table of documents must be added once it has its name, and removed once it has none.
  // `written` names its columns, if a ColumnOutput finished them.
  void Add(const Table& table, const std::optional<std::string>& written = {});
  void Remove(const std::string& table);
  // Shares the table's file with `from`, if that has one. Durable after Sync.
  void Link(const ColumnFiles& from, const std::string& table);
  void Sync();

  // Null unless the table has a file whose index is sound.
  std::shared_ptr<const column::File> Open(const Table& table);
  // A part of the table's file could not be read.
  void Discard(const Table& table, const Error& cause);
  void DiscardAll(const Error& cause);

  // Oldest first.
  std::vector<Table> Uncovered() const { return List(/*covered=*/false); }
  // Those whose file serves until it is replaced by one with more columns.
  std::vector<Table> Outdated() const;
  // Notices files that somebody removed.
  void Survey();
  // They have the last claim on the disk.
  bool HasRoom() const;
  void MakeRoom();
  ColumnCoverage coverage() const;
  const ColumnOptions& options() const { return options_; }
  std::filesystem::path TablePath(const Table& table) const;
  bool Exists(const std::string& table) const;

 private:
  friend class ColumnOutput;
  struct Known {
    uint64_t table_bytes = 0;
    uint64_t column_bytes = 0;  // 0 until the file has been opened.
    bool outdated = false;
  };

  bool IsWorthwhile(const Table& table) const { return table.bytes >= options_.least_table_bytes; }
  std::vector<Table> List(bool covered) const;
  bool IsCovered(const std::string& table) const;
  void SetFile(const std::string& table, uint64_t bytes, bool outdated);
  uint64_t Identity(const std::filesystem::path& table) const;
  void RemoveFile(const std::string& name);

  rocksdb::Env& env_;
  const ColumnOptions options_;
  const runtime::DiskLedger& ledger_;
  const engine::Files tables_;
  engine::Files files_;

  mutable std::mutex mutex_;
  std::map<std::string, Known> known_;
};

}  // namespace underway::store
