// Private to the store: whether a generation may hold tables that releases before 0.7.0 cannot
// read, which have dense blocks or lie in deep levels. Thread-safe.
//
// Such a release may ask for a copy until the set's version is 9.
//
// Invariant: the generation's own marker says 9, durably, before the first such table. So does each
// copy's after that.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

namespace underway::store {

class TableVersion {
 public:
  TableVersion(rocksdb::Env& env, std::filesystem::path directory,
               std::shared_ptr<const std::atomic<int>> set_version);

  // Opens the generation. Its levels are then fixed, so it has many only if it is marked already.
  rocksdb::Status Open(const rocksdb::DBOptions& options,
                       std::vector<rocksdb::ColumnFamilyDescriptor> families,
                       std::vector<rocksdb::ColumnFamilyHandle*>& handles, rocksdb::DB*& db);

  // For a table that begins. It may write the marker, and is false if that fails.
  bool AllowsDenseBlocks();
  bool marked() const { return marked_; }

 private:
  rocksdb::Env& env_;
  const std::filesystem::path directory_;
  const std::shared_ptr<const std::atomic<int>> set_version_;
  std::atomic<bool> marked_;
  std::mutex mutex_;  // Guards the writing of the marker.
};

}  // namespace underway::store
