#include "member/cache_warmer.h"

#include <utility>

#include "base/coding.h"
#include "base/error.h"
#include "base/metrics.h"
#include "bson/key.h"
#include "effect/entry.h"
#include "runtime/task.h"

namespace underway::member {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLargestEntryBytes = 256 << 10;  // A bulk change says little about the next ones.
constexpr size_t kBatchBytes = 1 << 20;
constexpr auto kBatchTime = 20ms;
constexpr auto kPatience = 1s;
// Reads as quick as this found everything in memory, so a sample is enough for a while.
constexpr auto kWarmRead = 10us;
constexpr auto kRestWhenWarm = 200ms;

metrics::Counter warmed("underway_warmed_documents_total",
                        "Documents read only so that this member would lead with a warm cache.");

std::span<const effect::Writes> WritesOf(const effect::Entry& entry) {
  if (const auto* writes = std::get_if<effect::Writes>(&entry.body)) return {writes, 1};
  if (const auto* transaction = std::get_if<effect::Transaction>(&entry.body)) {
    return transaction->parts;
  }
  return {};
}

}  // namespace

void CacheWarmer::Note(std::span<const Committed> entries) {
  const Clock::time_point now = Clock::now();
  if (now < resume_at_.load()) return Rest();
  if (!batch_.before) batch_ = {store_.Current(), "", now};
  for (const Committed& entry : entries) {
    if (entry.payload.empty() || entry.payload.size() > kLargestEntryBytes) continue;
    if (batch_.payloads.size() < kBatchBytes) PutBytes(batch_.payloads, entry.payload);
  }
  if (now < batch_.began + kBatchTime) return;
  if (pool_.queued() > 0) return Rest();
  pool_.Post([this, batch = std::exchange(batch_, {})] { Read(batch); });
}

void CacheWarmer::Read(const Batch& batch) try {
  const Clock::time_point began = Clock::now();
  const auto overdue = [began] { return Clock::now() > began + kPatience; };
  const runtime::Task task(store_.scheduler(), runtime::Priority::kUpkeep, {.cancelled = overdue});
  int64_t reads = 0;
  for (Reader payloads(batch.payloads); !payloads.done() && !overdue();) {
    const effect::Entry entry = effect::Decode(payloads.Bytes());
    for (const effect::Writes& writes : WritesOf(entry)) {
      const store::CollectionView* collection = batch.before->FindCollection(writes.collection);
      for (const effect::Write& write : writes.writes) {
        if (collection == nullptr || write.kind == effect::Kind::kInsert || overdue()) continue;
        store::Record record;
        collection->FindById(bson::Key(write.id()), record);
        ++reads;
      }
    }
  }
  warmed.Add(reads);
  if (const auto now = Clock::now(); reads == 0 || now - began < reads * kWarmRead) {
    resume_at_ = now + kRestWhenWarm;
  }
} catch (const Error&) {
  return;  // The store reports damage where it finds it.
}

}  // namespace underway::member
