#include "member/cache_size.h"

#include <gtest/gtest.h>

namespace underway::member {
namespace {

constexpr uint64_t kGiB = uint64_t{1} << 30;

TEST(CacheSize, AMemberAloneTakesMuchOfALargeMachineAndLittleOfASmallOne) {
  EXPECT_EQ(CacheShare(32 * kGiB, 1), 14 * kGiB);
  EXPECT_EQ(CacheShare(3 * kGiB, 1), kGiB / 4);
  EXPECT_EQ(CacheShare(32 * kGiB, 0), 14 * kGiB);  // Its own name is a proxy's.
}

TEST(CacheSize, MembersOfOneMachineLeaveHalfOfIt) {
  for (uint64_t memory = kGiB; memory <= 1024 * kGiB; memory *= 2) {
    for (uint64_t members = 1; members <= 6; ++members) {
      EXPECT_LE(CacheShare(memory, members) * members, memory / 2);
    }
  }
}

TEST(CacheSize, OnlyMembersOfThisMachineShareIt) {
  using Members = std::vector<MemberId>;
  const uint64_t alone = DefaultCacheBytes(Members{"127.0.0.1:1"});
  EXPECT_EQ(DefaultCacheBytes(Members{"127.0.0.1:1", "203.0.113.7:1"}), alone);
  EXPECT_LE(DefaultCacheBytes(Members{"127.0.0.1:1", "127.0.0.1:2"}), alone);
}

}  // namespace
}  // namespace underway::member
