#include "engine/range_compaction.h"

#include <algorithm>
#include <vector>

#include "engine/compaction_room.h"
#include "engine/partitioner.h"

namespace underway::engine {
namespace {

using Table = rocksdb::SstFileMetaData;

constexpr uint64_t kUsualEntryBytes = 16;

bool Overlaps(const Table& table, const TableRange& range) {
  return table.largestkey >= range.begin && (range.end.empty() || table.smallestkey < range.end);
}

// The next one that has tables, or else the last.
size_t LevelBeneath(const rocksdb::ColumnFamilyMetaData& tables, size_t level) {
  const size_t last = tables.levels.size() - 1;
  size_t next = level + 1;
  while (next < last && tables.levels[next].files.empty()) ++next;
  return next;
}

}  // namespace

TableRange TableRange::Around(const rocksdb::ColumnFamilyMetaData& tables, std::string_view key) {
  const std::vector<Table>& last = tables.levels.back().files;
  if (last.empty()) return {};
  const auto next =
      std::ranges::upper_bound(last.begin() + 1, last.end(), key, {}, &Table::smallestkey);
  return {next == last.begin() + 1 ? "" : next[-1].smallestkey,
          next == last.end() ? "" : next->smallestkey};
}

CompactionInput InputOf(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                        const rocksdb::ColumnFamilyMetaData& tables, const TableRange& range) {
  const auto overlaps = [&](const Table& table) { return Overlaps(table, range); };
  // Level 0 spans the whole of the level beneath.
  const size_t whole =
      std::ranges::any_of(tables.levels[0].files, overlaps) ? LevelBeneath(tables, 0) : 0;
  CompactionInput input;
  for (size_t level = 0; level < tables.levels.size(); ++level) {
    for (const Table& table : tables.levels[level].files) {
      if (level > whole && !overlaps(table)) continue;
      input.bytes += table.size;
      // RocksDB lists the counts only of a sample.
      input.entries += table.num_entries != 0 ? table.num_entries : table.size / kUsualEntryBytes;
    }
  }
  uint64_t unflushed = 0;
  db.GetIntProperty(family, rocksdb::DB::Properties::kNumEntriesActiveMemTable, &unflushed);
  input.entries += unflushed;
  return input;
}

bool CompactRangeDown(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, const TableRange& range,
                      const std::function<bool()>& go_on) {
  std::vector<std::string> ends;
  for (const std::string& key : {range.begin, range.end}) {
    if (!key.empty()) ends.push_back(key);
  }
  const uint64_t usual_bytes = db.GetOptions(family).target_file_size_base;
  for (size_t level = 0;;) {
    rocksdb::ColumnFamilyMetaData tables;
    db.GetColumnFamilyMetaData(family, &tables);
    const size_t output = LevelBeneath(tables, level);
    rocksdb::CompactionOptions options;
    options.compression = rocksdb::kDisableCompressionOption;  // As the family's.
    options.output_file_size_limit = usual_bytes;
    for (const Table& table : tables.levels[output].files) {
      options.output_file_size_limit = std::max(options.output_file_size_limit, table.size);
    }
    std::vector<std::string> names;
    for (const Table& table : tables.levels[level].files) {
      if (Overlaps(table, range)) names.push_back(table.name);
    }
    const bool last = output + 1 == tables.levels.size();
    if (!names.empty()) {
      const CompactionRoom::Condition condition(*db.GetEnv(), go_on);
      const Partitioning::Cuts cuts(last ? std::span<const std::string>() : ends);
      if (!db.CompactFiles(options, family, names, static_cast<int>(output)).ok()) return false;
    }
    if (last) return true;
    level = output;
  }
}

}  // namespace underway::engine
