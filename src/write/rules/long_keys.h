// Holds back new index keys of great length while earlier ones fill their share of memory.
//
// Every member keeps the first and last key of each of its tables in memory, several times over.
// Nothing else limits those, and a table holds only a few keys of megabytes. Thread-safe.
#pragma once

#include <cstdint>
#include <mutex>

#include "base/types.h"
#include "store/snapshot.h"

namespace underway::write {

using store::kLongKeyBytes;

class LongKeys {
 public:
  explicit LongKeys(uint64_t most_bytes) : most_bytes_(most_bytes) {}

  // Before a write adds one. Throws Wait while there is no room, which compactions may make.
  void AwaitRoom(const store::Snapshot& snapshot);

 private:
  const uint64_t most_bytes_;
  std::mutex mutex_;
  uint64_t bytes_ = 0;
  Clock::time_point stale_at_;
};

}  // namespace underway::write
