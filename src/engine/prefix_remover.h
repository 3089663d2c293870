// Gives back the disk space of all keys that begin with given numbers, of four bytes, big-endian.
// Unlike a range tombstone it costs readers nothing. It must be each family's compaction filter.
#pragma once

#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>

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

  // The same for a range within one prefix, which may only grow. It is garbage and torn from now
  // on, though it may still be written.
  void SetFreed(std::string begin, std::string end);
  // Of the freed range that holds the key. Empty if there is none.
  std::string FreedEnd(std::string_view key) const;
  bool HasFreed(std::string_view key) const { return !FreedEnd(key).empty(); }
  // For a prefix that is gone.
  void ForgetFreed(uint32_t prefix);

  // Both are for some of that garbage. The first needs no room, and frees only whole tables beneath
  // level 0.
  static void Unlink(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                     const std::set<uint32_t>& prefixes);
  // Returns those that must be tried again later: RocksDB shows no filter the overlays that a
  // snapshot keeps apart from their documents.
  static std::set<uint32_t> Remove(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                                   const std::set<uint32_t>& prefixes);

  // Frees a range that SetFreed has named. It rewrites the tables that also hold other keys only
  // while they keep much of it, as in a small store. False if a compaction had one, so try again.
  static bool RemoveRange(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family,
                          const std::string& begin, const std::string& end);

  const char* Name() const override { return "underway.garbage"; }
  Decision FilterV2(int level, const rocksdb::Slice& key, ValueType type,
                    const rocksdb::Slice& value, std::string* changed,
                    std::string* skip_until) const override;

 private:
  mutable std::mutex mutex_;                                       // Guards the next three.
  std::map<uint32_t, std::pair<std::string, std::string>> freed_;  // By prefix.
  std::set<uint32_t> garbage_;
  std::function<bool(uint32_t)> torn_;
  mutable std::condition_variable told_;
  std::atomic<bool> any_ = false;
  std::atomic<uint64_t> freed_bits_ = 0;  // Spares most other prefixes the lock.
};

}  // namespace underway::engine
