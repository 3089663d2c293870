#include "engine/block_cache.h"

#include <random>
#include <utility>

namespace underway::engine {
namespace {

using rocksdb::Slice;

constexpr uint32_t kBlocksPerKept = 16;

class SparingCache final : public rocksdb::Cache {
 public:
  explicit SparingCache(std::shared_ptr<Cache> cache) : cache_(std::move(cache)) {}

  using Cache::Insert;
  using Cache::Lookup;
  using Cache::Release;

  rocksdb::Status Insert(const Slice& key, void* value, size_t charge, DeleterFn deleter,
                         Handle** handle, Priority priority) override {
    const bool keeps = priority == Priority::HIGH || choice_.Keeps(*cache_);
    rocksdb::Status status = cache_->Insert(key, value, charge, deleter, handle, priority);
    if (!keeps) cache_->Erase(key);  // It lasts as long as its handle.
    return status;
  }

  const char* Name() const override { return cache_->Name(); }
  Handle* Lookup(const Slice& key, rocksdb::Statistics* statistics) override {
    return cache_->Lookup(key, statistics);
  }
  bool Ref(Handle* handle) override { return cache_->Ref(handle); }
  bool Release(Handle* handle, bool erase) override { return cache_->Release(handle, erase); }
  void* Value(Handle* handle) override { return cache_->Value(handle); }
  void Erase(const Slice& key) override { cache_->Erase(key); }
  uint64_t NewId() override { return cache_->NewId(); }
  void SetCapacity(size_t bytes) override { cache_->SetCapacity(bytes); }
  void SetStrictCapacityLimit(bool strict) override { cache_->SetStrictCapacityLimit(strict); }
  bool HasStrictCapacityLimit() const override { return cache_->HasStrictCapacityLimit(); }
  size_t GetCapacity() const override { return cache_->GetCapacity(); }
  size_t GetUsage() const override { return cache_->GetUsage(); }
  size_t GetUsage(Handle* handle) const override { return cache_->GetUsage(handle); }
  size_t GetPinnedUsage() const override { return cache_->GetPinnedUsage(); }
  size_t GetCharge(Handle* handle) const override { return cache_->GetCharge(handle); }
  DeleterFn GetDeleter(Handle* handle) const override { return cache_->GetDeleter(handle); }
  void ApplyToAllEntries(const std::function<void(const Slice&, void*, size_t, DeleterFn)>& visit,
                         const ApplyToAllEntriesOptions& options) override {
    cache_->ApplyToAllEntries(visit, options);
  }
  void EraseUnRefEntries() override { cache_->EraseUnRefEntries(); }

 private:
  const std::shared_ptr<Cache> cache_;
  DataBlockChoice choice_;
};

}  // namespace

// The usage is a sum over all shards, so only the blocks that stay in any case look at it.
bool DataBlockChoice::Keeps(const rocksdb::Cache& cache) {
  thread_local std::minstd_rand dice;
  if (dice() % kBlocksPerKept != 0) return !full_.load(std::memory_order_relaxed);
  full_.store(cache.GetUsage() > cache.GetCapacity() / 8 * 7, std::memory_order_relaxed);
  return true;
}

std::shared_ptr<rocksdb::Cache> KeepFewDataBlocks(std::shared_ptr<rocksdb::Cache> cache) {
  return std::make_shared<SparingCache>(std::move(cache));
}

}  // namespace underway::engine
