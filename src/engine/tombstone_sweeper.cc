#include "engine/tombstone_sweeper.h"

#include <algorithm>

#include "engine/compaction_room.h"

namespace underway::engine {
namespace {

constexpr std::chrono::seconds kLeastRest{1};
constexpr int kRestPerTry = 10;

struct Plan {
  rocksdb::ColumnFamilyHandle* family = nullptr;
  std::string table;
  int output_level = 0;
  uint64_t output_table_bytes = 0;
  double tombstones_per_byte = 0;
};

// RocksDB adds the tables that must go with this one.
Plan PlanFor(const rocksdb::ColumnFamilyMetaData& family, int level,
             const rocksdb::SstFileMetaData& table, uint64_t tombstones) {
  Plan plan{.table = table.name, .output_level = level, .output_table_bytes = table.size};
  uint64_t overlap_bytes = 0;
  while (overlap_bytes == 0 && plan.output_level < family.levels.back().level) {
    const auto& below = family.levels[++plan.output_level].files;
    auto other = std::ranges::lower_bound(below, table.smallestkey, {},
                                          &rocksdb::SstFileMetaData::largestkey);
    for (; other != below.end() && other->smallestkey <= table.largestkey; ++other) {
      overlap_bytes += other->size;
      plan.output_table_bytes = std::max(plan.output_table_bytes, other->size);
    }
  }
  plan.tombstones_per_byte =
      static_cast<double>(tombstones) / static_cast<double>(table.size + overlap_bytes);
  return plan;
}

}  // namespace

bool TombstoneSweeper::Step(rocksdb::DB& db, std::span<rocksdb::ColumnFamilyHandle* const> families,
                            const std::function<bool()>& go_on) {
  const Deadline began = Clock::now();
  std::erase_if(resting_, [began](const auto& each) { return each.second <= began; });
  uint64_t oldest_snapshot = 0;
  db.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest_snapshot);

  Plan best;
  for (rocksdb::ColumnFamilyHandle* family : families) {
    rocksdb::ColumnFamilyMetaData tables;
    db.GetColumnFamilyMetaData(family, &tables);
    // The list has counts only for the few tables that RocksDB has sampled.
    rocksdb::TablePropertiesCollection properties;
    if (!db.GetPropertiesOfAllTables(family, &properties).ok()) continue;
    for (const rocksdb::LevelMetaData& level : tables.levels) {
      for (const rocksdb::SstFileMetaData& table : level.files) {
        const auto found = properties.find(table.db_path + table.name);
        // What a snapshot still sees would only be written again.
        if (found == properties.end() || found->second->num_deletions == 0 ||
            table.largest_seqno > oldest_snapshot || table.being_compacted ||
            resting_.contains(table.name)) {
          continue;
        }
        Plan plan = PlanFor(tables, level.level, table, found->second->num_deletions);
        plan.family = family;
        if (plan.tombstones_per_byte > best.tombstones_per_byte) best = std::move(plan);
      }
    }
  }
  if (best.family == nullptr) return false;

  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // As the family's.
  options.output_file_size_limit =
      std::max(best.output_table_bytes, db.GetOptions(best.family).target_file_size_base);
  const CompactionRoom::Condition condition(go_on);
  if (!db.CompactFiles(options, best.family, {best.table}, best.output_level).ok()) {
    resting_[best.table] = Clock::now() + kLeastRest + kRestPerTry * (Clock::now() - began);
  }
  return true;
}

}  // namespace underway::engine
