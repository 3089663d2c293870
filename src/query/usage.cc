#include "query/usage.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>

#include "query/find.h"

namespace underway::query {
namespace {

struct alignas(64) Shard {
  std::mutex mutex;
  absl::flat_hash_map<std::pair<uint64_t, int64_t>, int64_t> uses;
};

std::array<Shard, 32>& Shards() {
  static std::array<Shard, 32> shards;
  return shards;
}

void Count(uint64_t id, int64_t since_ms) {
  static std::atomic<size_t> threads = 0;
  thread_local Shard& shard = Shards()[threads++ % Shards().size()];
  const std::lock_guard lock(shard.mutex);
  ++shard.uses[{id, since_ms}];
}

}  // namespace

void CountIndexUse(const catalog::Index& index) { Count(index.id, index.changed_ms); }

void CountIdIndexUse(const catalog::Collection& collection) {
  Count(collection.id, collection.created_ms);
}

int64_t IndexUses(uint64_t id, int64_t since_ms) {
  int64_t total = 0;
  for (Shard& shard : Shards()) {
    const std::lock_guard lock(shard.mutex);
    const auto found = shard.uses.find({id, since_ms});
    if (found != shard.uses.end()) total += found->second;
  }
  return total;
}

}  // namespace underway::query
