// Reads what is left of a store that no member has open. It changes no file. One thread.
//
// Invariant: whatever it gives is exactly as the store has it at its position. A key whose newest
// version may lie in a block that does not read is left out, and no older version stands in.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "store/snapshot.h"

namespace rocksdb {
class ColumnFamilyHandle;
class DB;
}  // namespace rocksdb

namespace underway::store {

class DamagedStore {
 public:
  // The records that every member has alike at one position.
  struct Records {
    Position position;
    History history;
    std::vector<HistoryStart> history_starts;
    Stamp stamp;
    std::shared_ptr<catalog::Catalog> catalog = std::make_shared<catalog::Catalog>();
    std::map<catalog::CollectionId, Totals> totals;
  };
  using Visit = std::function<void(std::string_view key, std::string_view value)>;

  // `directory` is a store's or a checkpoint. Throws if its manifest or its records do not read.
  explicit DamagedStore(std::filesystem::path directory);
  ~DamagedStore();

  const std::filesystem::path& directory() const { return directory_; }
  const Records& records() const { return records_; }
  int LeastSetVersion() const;  // As Store's.

  // Both go in any order, and may repeat. A collection that is migrating in place gives nothing.
  void ReadDocuments(catalog::CollectionId collection,
                     const std::function<void(bson::View)>& visit) const;
  // All of Family::kSessions. Returns ranges that hold every key which it may have left out.
  std::vector<KeyRange> ReadSessions(const Visit& visit) const;

 private:
  void LoadRecords();
  void ReadMoved(const Layout& layout, const std::function<void(bson::View)>& visit) const;
  std::vector<KeyRange> Read(Family family, KeyRange range, const Visit& visit) const;

  const std::filesystem::path directory_;
  std::unique_ptr<rocksdb::DB> db_;
  std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> handles_;
  Records records_;
  std::map<catalog::CollectionId, Layout> layouts_;
};

}  // namespace underway::store
