// Takes one range of keys down to the last level, where its tombstones go. No memtable is flushed.
//
// The last level's tables divide the keys into these ranges. RocksDB would take along all that
// overlaps level 0, at every level. So this goes a level at a time, and cuts at the range's ends.
#pragma once

#include <rocksdb/db.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace underway::engine {

struct TableRange {
  // The one that holds the key.
  static TableRange Around(const rocksdb::ColumnFamilyMetaData& tables, std::string_view key);
  auto operator<=>(const TableRange&) const = default;

  std::string begin;
  std::string end;  // Empty for no limit.
};

struct CompactionInput {
  uint64_t entries = 0;
  uint64_t bytes = 0;
};
// About what CompactRangeDown would read.
CompactionInput InputOf(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                        const rocksdb::ColumnFamilyMetaData& tables, const TableRange& range);

// False if another compaction is in the way, or this one fails or is given up because `go_on` no
// longer holds. The database's listener hears of any failure that matters.
bool CompactRangeDown(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, const TableRange& range,
                      const std::function<bool()>& go_on);

}  // namespace underway::engine
