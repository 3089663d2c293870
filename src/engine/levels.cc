#include "engine/levels.h"

#include <algorithm>
#include <span>

#include "base/logging.h"
#include "engine/status.h"
#include "engine/table_file.h"

namespace underway::engine {
namespace {

constexpr size_t kMostTablesTried = 64;

bool HoldAny(rocksdb::DB& db, std::span<const rocksdb::LevelMetaData> levels,
             const std::string& key) {
  return std::ranges::any_of(levels, [&](const rocksdb::LevelMetaData& level) {
    return std::ranges::any_of(level.files, [&](const rocksdb::SstFileMetaData& table) {
      if (key < table.smallestkey || key > table.largestkey) return false;
      const TableFile file(*db.GetFileSystem(), table.db_path + table.name, table.size, key);
      return file.valid() && file.key() == key;
    });
  });
}

// RocksDB moves a whole level only at the end of a compaction that reaches it. One of a key that no
// other level holds has nothing else to do.
void MoveToLastLevel(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family) {
  rocksdb::ColumnFamilyMetaData tables;
  db.GetColumnFamilyMetaData(family, &tables);
  std::span<const rocksdb::LevelMetaData> levels = tables.levels;
  while (!levels.empty() && levels.back().files.empty()) levels = levels.first(levels.size() - 1);
  if (levels.size() <= 1 || levels.size() == tables.levels.size()) return;
  rocksdb::CompactRangeOptions options;
  options.change_level = true;
  options.target_level = tables.levels.back().level;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kSkip;
  options.allow_write_stall = true;
  const std::span deepest = levels.back().files;
  for (const auto& table : deepest.first(std::min(deepest.size(), kMostTablesTried))) {
    for (const std::string& key : {table.smallestkey, table.largestkey}) {
      if (HoldAny(db, levels.first(levels.size() - 1), key)) continue;
      const rocksdb::Slice only(key);
      return Require(db.CompactRange(options, family, &only, &only), "move a level");
    }
  }
}

}  // namespace

void MoveToLastLevels(rocksdb::DBOptions options, const std::string& directory,
                      std::vector<rocksdb::ColumnFamilyDescriptor> families) {
  options.listeners.clear();
  for (auto& family : families) family.options.disable_auto_compactions = true;
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* opened = nullptr;
  if (!rocksdb::DB::Open(options, directory, families, &handles, &opened).ok()) return;
  const std::unique_ptr<rocksdb::DB> db(opened);
  for (rocksdb::ColumnFamilyHandle* handle : handles) {
    try {
      if (db->NumberLevels(handle) > kFewLevels) MoveToLastLevel(*db, handle);
    } catch (const Error& error) {
      LogWarning("compactions will rewrite the oldest tables: {}", error.what());
    }
    db->DestroyColumnFamilyHandle(handle).PermitUncheckedError();
  }
}

}  // namespace underway::engine
