// Bloom filters of the index keys in a table, for indexes that are asked for keys which they lack.
//
// RocksDB's own filters hash whole keys, and an entry's key ends in its document's. These are table
// properties instead. Each is named for its index's prefix and its first key, and holds the keys of
// all entries from there to the next filter. A table may lack them, and is then always read.
#pragma once

#include <rocksdb/table_properties.h>

#include <atomic>
#include <mutex>
#include <set>

#include "engine/bloom_filter.h"

namespace underway::engine {

// False only if the table has no entry with that index key. It may still have tombstones of some.
bool MayHoldKey(const rocksdb::TableProperties& table, std::string_view prefix,
                std::string_view index_key);

// Makes those of one index in one table.
class KeyFilterBuilder {
 public:
  explicit KeyFilterBuilder(std::string_view prefix);

  // An entry, whose key follows its section. Keys ascend.
  void Add(std::string_view key, std::string_view value);
  rocksdb::UserCollectedProperties Finish() &&;
  uint64_t held_bytes() const { return finished_bytes_ + filter_.keys() * sizeof(uint64_t); }

 private:
  void EndFilter();

  const std::string base_;
  std::string name_ = base_;
  BloomFilter filter_;
  rocksdb::UserCollectedProperties finished_;
  uint64_t finished_bytes_ = 0;
};

// Says which indexes get filters, and makes them in flushes and compactions. Thread-safe.
class KeyFilters final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  // After its prefix, the key of each entry has this byte.
  explicit KeyFilters(char section) : section_(section) {}

  void Want(uint32_t prefix);
  // Filters stay in memory while their table is open, so without room no more are made.
  void SetRoom(bool has_room) { has_room_ = has_room; }
  bool Wants(uint32_t prefix) const;

  const char* Name() const override { return "underway.keys"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override;

 private:
  class Collector;

  const char section_;
  std::atomic<bool> has_room_ = true;
  mutable std::mutex mutex_;
  std::set<uint32_t> wanted_;
};

}  // namespace underway::engine
