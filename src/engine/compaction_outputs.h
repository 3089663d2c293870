// What running compactions have written so far. That room was kept for them, and comes back when
// they end, so no other user of the disk need give way for it. Thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "base/types.h"

namespace underway::engine {

class CompactionOutputs {
 public:
  // `job` is RocksDB's number for the compaction.
  void Add(int job, const std::string& table_path, uint64_t bytes);
  void Forget(int job);
  // `has_ended` says whether a compaction's first table is in use or gone. One that has stood still
  // for a minute is taken to have failed. One that has ended counts for a moment more, until the
  // deletion of its inputs shows in the disk's `free_bytes`.
  uint64_t Bytes(uint64_t free_bytes,
                 const std::function<bool(std::string_view table_name)>& has_ended);

 private:
  struct Output {
    std::string first_table;
    uint64_t bytes = 0;
    uint64_t free_without = 0;  // The disk's free bytes but for these, as last seen while it ran.
    bool ended = false;
    Deadline stale_at;
  };

  std::mutex mutex_;
  std::map<int, Output> running_;
};

}  // namespace underway::engine
