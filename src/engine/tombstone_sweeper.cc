#include "engine/tombstone_sweeper.h"

#include <algorithm>
#include <vector>

#include "engine/compaction_picker.h"
#include "engine/compaction_room.h"
#include "engine/partitioner.h"

namespace underway::engine {
namespace {

constexpr std::chrono::seconds kLeastRest{1};
constexpr int kRestPerTry = 10;
// Tables that are written in pieces must fit when they are compacted again.
constexpr uint64_t kTablesPerRoom = 4;
constexpr uint64_t kLeastTableBytes = 256 << 10;

struct Plan {
  rocksdb::ColumnFamilyHandle* family = nullptr;
  std::string table;
  int output_level = 0;
  uint64_t output_table_bytes = 0;
  double tombstones_per_byte = 0;
  std::span<const rocksdb::SstFileMetaData> overlap;  // Valid as long as the list of tables.
  std::vector<std::string> cuts;
};

// RocksDB adds the tables that must go with this one.
Plan PlanFor(const rocksdb::ColumnFamilyMetaData& family, int level,
             const rocksdb::SstFileMetaData& table, uint64_t tombstones = 0) {
  Plan plan{.table = table.name, .output_level = level, .output_table_bytes = table.size};
  uint64_t overlap_bytes = 0;
  while (overlap_bytes == 0 && plan.output_level < family.levels.back().level) {
    const auto& below = family.levels[++plan.output_level].files;
    const auto first = std::ranges::lower_bound(below, table.smallestkey, {},
                                                &rocksdb::SstFileMetaData::largestkey);
    auto other = first;
    for (; other != below.end() && other->smallestkey <= table.largestkey; ++other) {
      overlap_bytes += other->size;
      plan.output_table_bytes = std::max(plan.output_table_bytes, other->size);
    }
    plan.overlap = {first, other};
  }
  plan.tombstones_per_byte =
      static_cast<double>(tombstones) / static_cast<double>(table.size + overlap_bytes);
  return plan;
}

// The next small compaction on the way down of this table.
Plan PlanInPieces(const rocksdb::ColumnFamilyMetaData& family, int level,
                  const rocksdb::SstFileMetaData& table, const std::set<std::string>& pieces) {
  for (const rocksdb::LevelMetaData& each : family.levels) {
    for (const rocksdb::SstFileMetaData& piece : each.files) {
      if (pieces.contains(piece.name)) return PlanFor(family, each.level, piece);
    }
  }
  // A table of level 0 would take all older ones along.
  Plan plan = PlanFor(family, level, level == 0 ? family.levels[0].files.back() : table);
  if (plan.overlap.size() < 2) return plan;
  // The pieces need a level of their own, above those tables.
  if (plan.output_level == 1) return PlanInPieces(family, 1, plan.overlap.front(), pieces);
  --plan.output_level;
  for (const auto& below : plan.overlap) plan.cuts.push_back(below.smallestkey);
  return plan;
}

}  // namespace

bool TombstoneSweeper::Step(rocksdb::DB& db, std::span<rocksdb::ColumnFamilyHandle* const> families,
                            const std::function<uint64_t()>& room, bool overwrites) {
  const Deadline began = Clock::now();
  std::erase_if(resting_, [began](const auto& each) { return each.second <= began; });
  uint64_t oldest_snapshot = 0;
  db.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest_snapshot);

  Plan best;
  std::string wanted;  // The table whose tombstones `best` is for.
  for (rocksdb::ColumnFamilyHandle* family : families) {
    rocksdb::ColumnFamilyMetaData tables;
    db.GetColumnFamilyMetaData(family, &tables);
    // The list has counts only for the few tables that RocksDB has sampled.
    rocksdb::TablePropertiesCollection properties;
    if (!db.GetPropertiesOfAllTables(family, &properties).ok()) continue;
    for (const rocksdb::LevelMetaData& level : tables.levels) {
      // Overwritten entries pile up there, if the compaction that is due does not fit.
      const bool overdue =
          level.level == 0 &&
          level.files.size() >
              std::min<size_t>(CompactionLimits::kLevel0Tables,
                               db.GetOptions(family).level0_file_num_compaction_trigger);
      const bool all = overdue || (overwrites && level.level < tables.levels.back().level);
      for (const rocksdb::SstFileMetaData& table : level.files) {
        const auto found = properties.find(table.db_path + table.name);
        // What a snapshot still sees would only be written again.
        if (found == properties.end() || (found->second->num_deletions == 0 && !all) ||
            table.largest_seqno > oldest_snapshot || table.being_compacted ||
            resting_.contains(table.name)) {
          continue;
        }
        Plan plan = PlanFor(tables, level.level, table, found->second->num_deletions + 1);
        const double density = plan.tombstones_per_byte;
        if (density <= best.tombstones_per_byte) continue;
        best = in_pieces_.contains(family) ? PlanInPieces(tables, level.level, table, pieces_)
                                           : std::move(plan);
        best.family = family;
        best.tombstones_per_byte = density;
        wanted = table.name;
      }
    }
  }
  if (best.family == nullptr) return false;

  const bool in_pieces = in_pieces_.contains(best.family);
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // As the family's.
  const uint64_t usual_bytes = db.GetOptions(best.family).target_file_size_base;
  options.output_file_size_limit =
      in_pieces || overwrites
          ? std::max(kLeastTableBytes, std::min(room() / kTablesPerRoom, usual_bytes))
          : std::max(best.output_table_bytes, usual_bytes);
  const std::function<bool()> go_on = [&room] { return room() > 0; };
  const CompactionRoom::Condition condition(*db.GetEnv(), go_on);
  const Partitioning::Cuts cuts(best.cuts);
  std::vector<std::string> made;
  const rocksdb::Status status =
      db.CompactFiles(options, best.family, {best.table}, best.output_level, -1, &made);
  pieces_.erase(best.table);
  if (status.ok()) {
    if (best.cuts.empty()) return true;
    pieces_.clear();
    for (const std::string& path : made) pieces_.insert(path.substr(path.rfind('/')));
    return true;
  }
  // The two ways take turns. After further deletes, the whole may fit where a piece does not.
  if (status.IsNoSpace() && in_pieces_.erase(best.family) == 0) {
    in_pieces_.insert(best.family);
  } else {
    resting_[wanted] = Clock::now() + kLeastRest + kRestPerTry * (Clock::now() - began);
  }
  return true;
}

}  // namespace underway::engine
