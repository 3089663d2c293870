// Gives back the disk space of all keys that begin with given numbers, of four bytes, big-endian.
// Unlike a range tombstone it costs readers nothing. It must be each family's compaction filter.
#pragma once

#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <set>

namespace underway::engine {

class PrefixRemover : public rocksdb::CompactionFilter {
 public:
  // Every compaction drops these until the next call, whatever snapshots exist. So the keys must be
  // in no memtable, and nothing may read or write them.
  void SetGarbage(std::set<uint32_t> prefixes);
  // Tells which prefixes may have lost some of their tables, or are about to. It must come as the
  // database opens, and before each Unlink.
  void SetTorn(std::function<bool(uint32_t)> torn);
  // It waits for the first of those calls, or for EndWaits.
  bool MayBeTorn(uint32_t prefix) const;
  void EndWaits();

  // Both are for some of that garbage. The first needs no room, and frees only whole tables beneath
  // level 0.
  static void Unlink(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                     const std::set<uint32_t>& prefixes);
  // Returns those that must be tried again later: RocksDB shows no filter the overlays that a
  // snapshot keeps apart from their documents.
  static std::set<uint32_t> Remove(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                                   const std::set<uint32_t>& prefixes);

  const char* Name() const override { return "underway.garbage"; }
  Decision FilterV2(int level, const rocksdb::Slice& key, ValueType type,
                    const rocksdb::Slice& value, std::string* changed,
                    std::string* skip_until) const override;

 private:
  mutable std::mutex mutex_;  // Guards the next two.
  std::set<uint32_t> garbage_;
  std::function<bool(uint32_t)> torn_;
  mutable std::condition_variable told_;
  std::atomic<bool> any_ = false;
};

}  // namespace underway::engine
