#include "query/usage.h"

#include <array>
#include <atomic>
#include <mutex>
#include <unordered_map>

#include "query/find.h"

namespace underway::query {
namespace {

struct alignas(64) Shard {
  std::mutex mutex;
  std::unordered_map<uint64_t, int64_t> uses;
};

std::array<Shard, 32>& Shards() {
  static std::array<Shard, 32> shards;
  return shards;
}

}  // namespace

void CountIndexUse(uint64_t id) {
  static std::atomic<size_t> threads = 0;
  thread_local Shard& shard = Shards()[threads++ % Shards().size()];
  const std::lock_guard lock(shard.mutex);
  ++shard.uses[id];
}

int64_t IndexUses(uint64_t id) {
  int64_t total = 0;
  for (Shard& shard : Shards()) {
    const std::lock_guard lock(shard.mutex);
    if (const auto found = shard.uses.find(id); found != shard.uses.end()) total += found->second;
  }
  return total;
}

}  // namespace underway::query
