#include "engine/block_cache.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/options.h"

namespace underway::engine {
namespace {

using Priority = rocksdb::Cache::Priority;

constexpr size_t kBlockBytes = 8192;
constexpr int kBlocks = 1000;

TEST(BlockCacheTest, DataBlocksThatAreReadOnceDoNotPushOutIndexes) {
  const auto cache = KeepFewDataBlocks(NewBlockCache(kBlocks * kBlockBytes));
  int block = 0;
  const auto key = [](int number) { return fmt::format("{:016x}", number * 0x9e3779b97f4a7c15); };
  const auto read = [&](int number, Priority priority) {
    rocksdb::Cache::Handle* handle = cache->Lookup(key(number));
    const bool hit = handle != nullptr;
    const auto keep = [](const rocksdb::Slice& /*key*/, void* /*value*/) {};
    EXPECT_TRUE(hit ||
                cache->Insert(key(number), &block, kBlockBytes, keep, &handle, priority).ok());
    EXPECT_EQ(cache->Value(handle), &block);
    cache->Release(handle);
    return hit;
  };
  for (int i = 0; i < kBlocks / 2; ++i) read(i, Priority::HIGH);
  for (int i = kBlocks; i < 7 * kBlocks; ++i) read(i, Priority::LOW);
  int kept = 0;
  for (int i = 0; i < kBlocks / 2; ++i) kept += read(i, Priority::HIGH) ? 1 : 0;
  EXPECT_GT(kept, kBlocks * 45 / 100);
}

}  // namespace
}  // namespace underway::engine
