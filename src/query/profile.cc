#include "query/profile.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/tenant.h"

namespace underway::query {
namespace {

using std::chrono::milliseconds;

constexpr size_t kShapesPerShard = 512;
// Among more shapes than fit, making room for each quick one would cost more than it tells.
constexpr milliseconds kAlwaysAdmitted{1};
constexpr uint64_t kAdmitOneIn = 16;

metrics::Counter slow_queries("underway_slow_queries_total", "Queries that were logged as slow.");
metrics::Counter examined("underway_documents_examined_total", "By queries other than of one _id.");

std::atomic<milliseconds> slow_threshold = kDefaultSlowThreshold;

struct Kept {
  ShapeProfile profile;
  Clock::duration weight{};  // Its time, halved at each eviction.
};

struct alignas(64) Shard {
  void EvictCheaperHalf() {
    std::vector<std::pair<Clock::duration, uint64_t>> ranked;
    for (auto& [hash, kept] : shapes) ranked.emplace_back(kept->weight /= 2, hash);
    std::ranges::sort(ranked);
    for (size_t i = 0; i < ranked.size() / 2; ++i) shapes.erase(ranked[i].second);
    crowded = true;
  }

  std::mutex mutex;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Kept>> shapes;
  bool crowded = false;
  uint64_t misses = 0;
};

std::array<Shard, 16>& Shards() {
  static std::array<Shard, 16> shards;
  return shards;
}

}  // namespace

int64_t DocumentsExamined() { return examined.value(); }

void Cost::operator+=(const Cost& other) {
  count += other.count;
  time += other.time;
  longest = std::max(longest, other.longest);
  work.returned += other.work.returned;
  work.keys_examined += other.work.keys_examined;
  work.documents_examined += other.work.documents_examined;
}

void Record(std::string_view ns, const std::shared_ptr<const Shape>& shape, std::string plan,
            const Cost& cost, Clock::time_point now, const std::shared_ptr<Tenant>& tenant) {
  examined.Add(cost.work.documents_examined);
  if (cost.time >= SlowThreshold()) {
    slow_queries.Add();
    LogInfo(
        "slow query: {} on {} by {} took {} ms, examined {} keys and {} documents, returned {}{}",
        shape->text, ns, plan, cost.time / milliseconds(1), cost.work.keys_examined,
        cost.work.documents_examined, cost.work.returned, ForTenant(tenant));
  }

  static std::atomic<size_t> threads = 0;
  thread_local Shard& shard = Shards()[threads++ % Shards().size()];
  const uint64_t hash = Checksum(ns, shape->hash);
  const std::lock_guard lock(shard.mutex);
  auto found = shard.shapes.find(hash);
  if (found == shard.shapes.end()) {
    if (shard.crowded && cost.time < kAlwaysAdmitted && ++shard.misses % kAdmitOneIn != 0) return;
    if (shard.shapes.size() == kShapesPerShard) shard.EvictCheaperHalf();
    found = shard.shapes.emplace(hash, std::make_unique<Kept>(ShapeProfile{std::string(ns), shape}))
                .first;
  }
  Kept& kept = *found->second;
  kept.weight += cost.time;
  kept.profile.cost += cost;
  kept.profile.last_run = now;
  if (kept.profile.plan != plan) kept.profile.plan = std::move(plan);
}

std::vector<ShapeProfile> ShapeProfiles() {
  std::vector<ShapeProfile> profiles;
  absl::flat_hash_map<uint64_t, size_t> places;
  for (Shard& shard : Shards()) {
    const std::lock_guard lock(shard.mutex);
    for (const auto& [hash, kept] : shard.shapes) {
      const auto [place, added] = places.try_emplace(hash, profiles.size());
      if (added) {
        profiles.push_back(kept->profile);
        continue;
      }
      ShapeProfile& sum = profiles[place->second];
      sum.cost += kept->profile.cost;
      if (kept->profile.last_run < sum.last_run) continue;
      sum.last_run = kept->profile.last_run;
      sum.plan = kept->profile.plan;
    }
  }
  std::ranges::sort(profiles, std::greater(), [](const ShapeProfile& p) { return p.cost.time; });
  return profiles;
}

milliseconds SlowThreshold() { return slow_threshold.load(std::memory_order_relaxed); }
void SetSlowThreshold(milliseconds threshold) { slow_threshold = threshold; }

}  // namespace underway::query
