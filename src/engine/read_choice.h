// Which of the reads that miss the kernel's cache should fill it, and which should bypass it.
//
// A direct read takes half the processor time and fewer bytes, but leaves nothing behind. Reads
// that find their bytes in the cache use them either way, so a sample of the misses keeps it full,
// and of the blocks that are read most. The choice has no state, and so follows the store and the
// machine in both directions.
#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/machine.h"

namespace underway::engine {

// The share of misses that go through the cache. It is 1 for a store that fits, while memory lies
// unused, and if the memory cannot be told.
inline double ShareThroughCache(uint64_t table_bytes, const runtime::Memory& memory) {
  constexpr double kLeastShare = 1.0 / 32;
  constexpr uint64_t kUnusedPart = 8;  // A full cache leaves less than this part free.
  const uint64_t room = memory.available_bytes;
  if (room == 0 || table_bytes <= room || memory.free_bytes > room / kUnusedPart) return 1;
  // About the chance that a block is read again while it is cached.
  const double fit = static_cast<double>(room) / static_cast<double>(table_bytes);
  return std::max(fit, kLeastShare);
}

}  // namespace underway::engine
