// Gives back the disk space of all keys that begin with given numbers, of four bytes, big-endian.
// Unlike a range tombstone it costs readers nothing. It must be each family's compaction filter.
#pragma once

#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>

#include <atomic>
#include <mutex>
#include <set>

namespace underway::engine {

class PrefixRemover : public rocksdb::CompactionFilter {
 public:
  // The keys must be in no memtable, and nothing may read or write them. One call at a time.
  void Remove(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
              const std::set<uint32_t>& prefixes);

  const char* Name() const override { return "underway.garbage"; }
  Decision FilterV2(int level, const rocksdb::Slice& key, ValueType type,
                    const rocksdb::Slice& value, std::string* changed,
                    std::string* skip_until) const override;

 private:
  void SetGarbage(std::set<uint32_t> prefixes);

  mutable std::mutex mutex_;
  std::set<uint32_t> garbage_;
  std::atomic<bool> any_ = false;
};

}  // namespace underway::engine
