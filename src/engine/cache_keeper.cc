#include "engine/cache_keeper.h"

#include <algorithm>

namespace underway::engine {
namespace {

constexpr std::chrono::milliseconds kInterval{200};
constexpr uint64_t kReservedBytes = uint64_t{4} << 30;
// A hundredth of the capacity is allocated at the start.
constexpr uint64_t kMostBytes = uint64_t{12} << 30;
constexpr uint64_t kGrowthShare = 16;  // Of the room, which other members see too.
constexpr uint64_t kShrinkShare = 64;

}  // namespace

uint64_t MostValueBytes(uint64_t least_bytes, uint64_t memory_bytes) {
  const uint64_t half = memory_bytes / 2;
  return std::max(least_bytes, std::min(half - std::min(half, kReservedBytes), kMostBytes));
}

uint64_t NextAllowance(uint64_t allowed_bytes, uint64_t held_bytes, const runtime::Memory& memory) {
  const uint64_t half = memory.total_bytes / 2;
  if (memory.available_bytes > half) {
    return held_bytes + (memory.available_bytes - half) / kGrowthShare;
  }
  const uint64_t kept = std::min(allowed_bytes, held_bytes + held_bytes / kShrinkShare);
  return memory.available_bytes < memory.total_bytes / 3 ? kept - kept / kShrinkShare : kept;
}

std::unique_ptr<runtime::Periodic> KeepCache(runtime::Scheduler& scheduler, ValueCache& cache,
                                             uint64_t least_bytes) {
  const auto work = [&cache, least_bytes, allowed = least_bytes](const std::stop_token&) mutable {
    const uint64_t held = cache.bytes();
    if (held <= least_bytes) return;
    allowed = std::max(least_bytes, NextAllowance(allowed, held, runtime::Memory::Read()));
    if (held > allowed) cache.Evict(held - allowed);
  };
  return std::make_unique<runtime::Periodic>(scheduler, "cache", kInterval, work);
}

}  // namespace underway::engine
