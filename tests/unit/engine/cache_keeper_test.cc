#include "engine/cache_keeper.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace underway::engine {
namespace {

constexpr uint64_t kGiB = uint64_t{1} << 30;

// Members on a machine of 32 GiB whose traffic would fill any cache.
class CacheKeeperTest : public testing::Test {
 protected:
  static constexpr uint64_t kTotal = 32 * kGiB;
  static constexpr uint64_t kLeast = kTotal / 18;
  static constexpr uint64_t kGrowthBytes = 50 << 20;

  uint64_t Held() const { return std::accumulate(held_.begin(), held_.end(), uint64_t{0}); }

  void Pass(size_t members, uint64_t others_bytes) {
    held_.resize(members, kLeast);
    allowed_.resize(members, kLeast);
    for (int step = 0; step < 3000; ++step) {
      for (uint64_t& held : held_) {
        held = std::min(held + kGrowthBytes, MostValueBytes(kLeast, kTotal));
      }
      const runtime::Memory memory{kTotal, kTotal - std::min(kTotal, others_bytes + Held())};
      for (size_t i = 0; i < members; ++i) {
        allowed_[i] = std::max(kLeast, NextAllowance(allowed_[i], held_[i], memory));
        held_[i] = std::min(held_[i], allowed_[i]);
      }
    }
  }

  std::vector<uint64_t> held_;
  std::vector<uint64_t> allowed_;
};

TEST_F(CacheKeeperTest, AMemberAloneGrowsAndGivesWayToAnotherProgram) {
  Pass(1, 2 * kGiB);
  EXPECT_EQ(Held(), 12 * kGiB);
  Pass(1, 14 * kGiB);
  EXPECT_LE(Held() + 14 * kGiB, kTotal / 3 * 2);
  EXPECT_GT(Held(), 2 * kLeast);
  Pass(1, 28 * kGiB);
  EXPECT_EQ(Held(), kLeast);
  Pass(1, 2 * kGiB);
  EXPECT_EQ(Held(), 12 * kGiB);
}

TEST_F(CacheKeeperTest, FiveMembersLeaveHalfOfTheMachine) {
  Pass(5, 4 * kGiB);
  EXPECT_GT(Held(), 5 * kLeast);
  EXPECT_LE(Held() + 4 * kGiB, kTotal / 2 + 5 * kGrowthBytes);
}

TEST(CacheKeeper, NothingIsAddedOnASmallMachineOrToAGreatCache) {
  EXPECT_EQ(MostValueBytes(kGiB / 2, 8 * kGiB), kGiB / 2);
  EXPECT_EQ(MostValueBytes(50 * kGiB, 900 * kGiB), 50 * kGiB);
}

TEST(CacheKeeper, EvictionSparesWhatWasRead) {
  constexpr int kItems = 5000;
  ValueCache cache(64 << 20);
  std::string value(1000, 'x');
  for (int i = 0; i < kItems; ++i) cache.Write(std::to_string(i), 1, value);
  const auto count = [&](int stride) {
    int found = 0;
    for (int i = 0; i < kItems; i += stride) found += cache.Get(std::to_string(i), 1, value);
    return found;
  };
  const int read = count(10);
  cache.Evict(kItems / 2 * value.size());
  EXPECT_EQ(count(10), read);
  EXPECT_NEAR(count(1), kItems * 0.5, kItems * 0.05);
  cache.Evict(UINT64_MAX);
  EXPECT_EQ(count(1), 0);
}

}  // namespace
}  // namespace underway::engine
